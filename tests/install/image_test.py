"""The OCI image, unpacked by umoci, carries a file between two banks as an ordinary user on a read-only root."""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from machines import Machine
from pages import main

PACKAGING = Path(__file__).parents[2] / "packaging"

MESH = """
ip link set lo up
mount --bind rootfs rootfs
mount -o remount,bind,ro rootfs
mount -t proc proc rootfs/proc
install -d -o 65532 volume
mount --bind volume rootfs/var/lib/relaymesh
shopt -s expand_aliases
alias relaymesh="unshare --root='$PWD/rootfs' --wd=/var/lib/relaymesh --setuid=65532 --setgid=65532 /usr/bin/relaymesh"
cd volume
cp -r ../network .
relaymesh key new operator.key > operator.pub
echo 0123456789abcdef > token
echo id,address,public_keys > network/enrolments.csv
port=7400
for node in bank-a bank-b relay-{1..6}; do
  echo "$node,127.0.0.1:$((++port)),$(relaymesh key new $node.key)" >> network/enrolments.csv
  printf '%s = "%s"\\n' name $node data_dir $node key_file $node.key operator_key_file operator.pub map_file mesh.map \\
    api.listen 127.0.0.1:$port api.token_file token > $node.toml
done
relaymesh map sign network --key operator.key --output mesh.map
for node in relay-{1..6}; do relaymesh relay $node.toml &> $node.log & done
for node in bank-a bank-b; do relaymesh gateway $node.toml &> $node.log & done
for port in 7401 7402; do
  curl -fsS --retry 100 --retry-delay 1 --retry-all-errors 127.0.0.1:$port/readyz || { cat *.log; exit 1; }
done
head -c 3000000 /dev/urandom > payments.bin
sha256sum payments.bin > payments.bin.sha256
relaymesh send --gateway http://127.0.0.1:7401 --token-file token bank-b payments.bin
relaymesh receive --gateway http://127.0.0.1:7402 --token-file token bank-a received
cmp payments.bin received/*payments.bin
"""


class ImageTest(unittest.TestCase):
    def test_the_images_root_carries_a_file_between_two_banks(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run([sys.executable, "-B", PACKAGING / "image/image.py",
                        Path(os.environ["RELAYMESH_BUILD"], "relaymesh"), folder / "image.tar"], check=True)
        machine = Machine("host")
        self.addCleanup(machine.close)
        machine.run(f"""mkdir layout; tar -xf image.tar -C layout
            umoci unpack --image "layout:$(umoci ls --layout layout)" bundle
            cp -r '{PACKAGING}/examples/network' bundle; chmod -R a+rX bundle/network""", str(folder))
        process = json.loads((folder / "bundle/config.json").read_text())["process"]
        self.assertEqual((process["user"]["uid"], process["args"][0]), (65532, "/usr/bin/relaymesh"))
        self.assertEqual([path.name for path in (folder / "bundle/rootfs").glob("**/*bin/*")], ["relaymesh"])
        machine.run(MESH, str(folder / "bundle"))


if __name__ == "__main__":
    main()
