"""Follows docs/operators/hardening.md on the mesh of docs/operators/deploying.md."""

from pages import DESK_VARIABLES, RELAYS, Load, PageTest, main

PUBLISH = DESK_VARIABLES + """
export RELAYMESH_OPERATOR_KEY_FILE=operator.pub
rm -f try.map
relaymesh map fetch --map-version {base} --output try.map
for version in $(seq {base} 3); do
  relaymesh map sign network --previous try.map --key "$(cat ann.uri)" --output try.map > /dev/null
  for signer in {others}; do relaymesh map countersign try.map --key "$(cat $signer.uri)" --yes 2>&1 || true; done
done
! relaymesh map publish try.map 2>&1
"""


class HardeningTest(PageTest):
    def test_the_page_gives_a_quorum_and_a_bank_with_no_plain_key(self) -> None:
        self.deploy()
        seed = self.on("bank-a", "tail -n 1 /etc/relaymesh/keys/node.key | cut -d : -f 2").strip()
        with self.under(Load("curl", "bank-a")):
            self.follow("hardening", "1. ", "2. ", "3. ")
            self.await_whole_mesh()
        self.assertEqual(self.ask_coordinator("/v1/nodes")["map_version"], 3)
        for base, others, cause in ((3, "", "too few signatures"), (3, "cas", "not among the keys that sign since"),
                                    (2, "cas", "an older quorum")):
            self.assertIn(cause, self.on("desk", PUBLISH.format(base=base, others=others)))
        self.on("bank-a", "cd /mnt/handover; relaymesh receipt verify ~-/receipt.json --map mesh.map "
                          "--operator-key operator.pub")

        self.assertRegex(self.follow("hardening", "4. ", "5. ", "6. "), r'(?s)"id":"third.txt".*Valid')
        self.assertEqual(self.on("bank-b", "until cat /srv/relaymesh/inbox/bank-a/*-third.txt; do sleep 0.2; done"),
                         "by certificate\n")
        self.assertEqual(self.on("bank-a", f"""grep -rlE 'PRIVATE KEY|relaymesh-private-key|{seed}' . /srv \\
            /etc/relaymesh /var/lib/relaymesh /var/lib/softhsm /var/log/relaymesh* || [ $? = 1 ]"""), "")
        with self.under(Load("folder", "bank-a")):
            self.on("bank-a", """chmod 0 /var/lib/softhsm/tokens/*; systemctl reload relaymesh-gateway
                until grep 'credentials_not_reloaded.*is absent' /var/log/relaymesh-gateway.log; do sleep 0.2; done""")
        self.check_started_once([*RELAYS, "bank-b"])


if __name__ == "__main__":
    main()
