# Commands sent their token in clear off loopback

**Found by** an independent tester (a model), on access. Given `http://` for another machine, `bill`, `status` and `folders` put their token on the wire.

**Cause.** Only the nodes' settings checked the URL.

**Fix.** One function judges it for nodes and commands, and each of a group's URLs. Nodes have no setting that allows a plain coordinator, so the commands have none either: a tunnel on loopback is the way.

**Cost.** A script that reached a gateway through a plain proxy on another machine must change.

**Test.** `AccessTest.test_no_command_sends_a_token_in_clear_off_loopback`.
