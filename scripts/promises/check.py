"""Records a run under faults, and judges it against promises.md. Exits with 1 and `BUG: ...` if a promise was broken, and with 2 if the run proved too little.

    python3 -B scripts/promises/check.py [--tamsin PATH] [--seed N] [--seconds S] [--hubs 1|3] [--sites 5|8] [--learner ridge|trees|mlp|mlp-alone|python] [--self-test]

It needs root, nft, ip, tc, strace and etcd, and only Python's own library. The record and the nodes' logs are kept unless all went well.
"""
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import record
import verdict

parser = record.options()
parser.description = __doc__
parser.add_argument("--self-test", action="store_true", help="also plant a violation of each promise in the record, for the judge to catch")
self_test, out = parser.parse_args().self_test, Path(tempfile.mkdtemp(prefix="promises-"))
flags = [word for word in sys.argv[1:] if word != "--self-test"]
if subprocess.run([sys.executable, "-B", record.__file__, out, *flags], check=False).returncode:
    print("INCOMPLETE: the recorder could not run")
    sys.exit(2)
for folder in [*out.glob("*/*/data"), *out.glob("*/*/mirror"), out / "backups"]:
    shutil.rmtree(folder, ignore_errors=True)
print(f"The record and the logs are in {out}")
events = verdict.read(out / "record.jsonl")
missed = self_test and verdict.self_test(events)
if code := verdict.report(events):
    sys.exit(code)
if missed:
    print("INCOMPLETE: the self-test failed, as shown above")
    sys.exit(2)
shutil.rmtree(out)
