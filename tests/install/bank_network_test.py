"""Follows docs/banks/dmz.md and docs/banks/sftp.md on the mesh of docs/operators/deploying.md."""

from pages import DESK_VARIABLES, EVERY_MACHINE, Load, PageTest, main

DMZ = ["dmz-1", "dmz-2"]
#: The gateway can reach only these.
FIREWALL = f"""
for name in {' '.join(DMZ)} proxy mainframe; do
  ip route add "$(getent hosts $name | cut -d ' ' -f 1)" dev eth0
done
ip route delete 10.0.0.0/24
! curl -sS --insecure https://coordinator.example:7700/healthz 2>&1
"""
SFTP = "sftp -F drop.conf -b -"
#: Kills a slow upload once it has got further.
CUT_UPLOAD = f"""
size() {{ echo '-@ls -l outbox/bank-b/pay-0105.xml' | {SFTP} drop | awk '{{ n = $5 }} END {{ print n + 0 }}'; }}
before=$(size)
echo "$([ $before = 0 ] || echo re)put pay-0105.xml outbox/bank-b/" > commands
sftp -F drop.conf -b commands -l 800 drop > /dev/null 2>&1 &
until [ $(size) -gt $before ]; do sleep 0.1; done
kill -KILL $!
"""


class BankNetworkTest(PageTest):
    names = [*EVERY_MACHINE, *DMZ, "proxy", "mainframe"]

    def test_a_bank_behind_its_dmz_takes_files_by_sftp(self) -> None:
        self.deploy()
        self.check_the_dmz()
        self.follow("sftp", "1. ")
        self.check_cut_uploads()
        self.check_receiving()
        for command in ("ln -s /etc/relaymesh/gateway.token outbox/bank-b/token", "get /etc/relaymesh/gateway.token"):
            self.on("mainframe", f"! echo '{command}' | {SFTP} drop")
        self.assertIn("sftp connections only", self.on("mainframe", "ssh -F drop.conf drop id || true"))

    def check_the_dmz(self) -> None:
        self.follow("dmz", "1. ", "2. ")
        self.on("bank-a", "until curl -fsS http://127.0.0.1:7480/readyz; do sleep 0.2; done")
        with self.under(Load("folder", "bank-a"), Load("curl", "bank-b")):
            self.follow("dmz", "3. ")
            self.on("bank-a", """until relaymesh status --json | grep '"map_version":3'; do sleep 0.2; done""")
            self.assertIn("connect", self.on("bank-a", FIREWALL))
        self.on("desk", DESK_VARIABLES + """sed -i 's/,100,1$/,90,1/' network/sessions.csv
            relaymesh map sign network --previous mesh.map --key operator.key --output mesh.map
            relaymesh map publish mesh.map""")
        self.eventually(lambda: any(node["name"] == "bank-a" and node.get("map_version") == 4
                                    for node in self.ask_coordinator("/v1/nodes")["nodes"]),
                        "the gateway reported through the proxy")
        with self.under(Load("curl", "bank-a")):
            self.on("dmz-1", "systemctl stop relaymesh-relay")
        self.on("dmz-1", "systemctl start relaymesh-relay")

    def arrivals(self) -> str:
        """Of all that was ready before a later file."""
        self.loads += 1
        self.on("mainframe", f"""name=z{self.loads}; echo $name > $name; sha256sum $name > $name.sha256
            echo "put $name* outbox/bank-b/" | {SFTP} drop""")
        return self.on("bank-b", f"""cd /srv/relaymesh/inbox/bank-a; shopt -s nullglob
            until [ -n "$(echo *-z{self.loads})" ]; do sleep 0.1; done
            for file in *pay-0105*; do sha256sum < $file; done""")

    def check_cut_uploads(self) -> None:
        whole = self.on("mainframe", f"""umask 077; head -c 30000000 /dev/urandom > pay-0105.xml
            sha256sum pay-0105.xml > pay-0105.xml.sha256
            echo '@put pay-0105.xml.sha256 outbox/bank-b/' | {SFTP} drop
            sha256sum < pay-0105.xml""")
        for _ in range(2):
            self.on("mainframe", CUT_UPLOAD)
            self.assertEqual(self.arrivals(), "")
        self.on("mainframe", f"echo 'reput pay-0105.xml outbox/bank-b/' | {SFTP} drop")
        self.on("mainframe", f"until echo 'get receipts/bank-b/*pay-0105*' | {SFTP} drop; do sleep 0.1; done")
        self.follow("sftp", "2. ")
        self.on("bank-a", "until [ -e /srv/relaymesh/failed/bank-b/pay-0105.xml ]; do sleep 0.1; done")
        self.assertEqual(self.arrivals(), whole)

    def check_receiving(self) -> None:
        self.on("bank-a", "mv /srv/relaymesh/inbox/bank-b/* /srv/relaymesh/done/bank-b/")
        self.on("bank-b", """echo reply > "it's [a] reply"; relaymesh send bank-a "it's [a] reply" """)
        self.eventually(lambda: self.on("bank-a", "ls /srv/relaymesh/inbox/bank-b"), "the reply had come")
        self.follow("sftp", "3. ")
        self.assertEqual(self.on("mainframe", "cat 0*reply"), "reply\n")
        trace = """relaymesh trace bank-a "it's [a] reply" --json"""
        self.eventually(lambda: '"collected"' in self.on("bank-b", trace), "it was collected")


if __name__ == "__main__":
    main()
