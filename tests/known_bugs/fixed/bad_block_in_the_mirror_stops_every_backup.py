"""A site's `data/` is sound, and one block of a log that it has set aside in its mirror cannot be read. `tamsin backup` must still write
the trail and the records (promise 220).

A preloaded library makes reads of that one file fail with EIO. With `control` every block can be read."""

import os
import subprocess
import sys

from common import cli, erase, put, rows, say
from harness import Cluster, need, run, scratch

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/types.h>
static int bad(int fd) { struct stat s; return !fstat(fd, &s) && S_ISREG(s.st_mode) && s.st_size && s.st_ino == strtoull(getenv("BAD_INODE"), 0, 10) && (errno = EIO); }
#define WRAP(f, fd, params, args) ssize_t f params { return bad(fd) ? -1 : ((ssize_t (*) params) dlsym(RTLD_NEXT, #f)) args; }
WRAP(read, a, (int a, void *b, size_t c), (a, b, c))
WRAP(pread64, a, (int a, void *b, size_t c, off_t d), (a, b, c, d))
WRAP(sendfile64, b, (int a, int b, void *c, size_t d), (a, b, c, d))
WRAP(copy_file_range, a, (int a, void *b, int c, void *d, size_t e, unsigned f), (a, b, c, d, e, f))
"""


def check() -> str:
    c, mirror, tools = Cluster(3, 1, "--lease", "2s"), scratch(), scratch()
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tools / "bad.so", "-ldl"], input=SHIM.encode(), check=True)
    c.kill("site-1")
    settings = c.dir / "site-1/site.toml"
    settings.write_text(f'mirror = "{mirror}"\n' + settings.read_text())
    c.start("site-1")
    put(c, "site-1", "".join(rows(f"p{n}", range(1, 9), f"e{n}") for n in range(30)))
    erase(c, "site-1", "p1")
    c.settle()
    c.kill("site-1")
    if "control" not in sys.argv:
        bad = mirror / "office/recovery-log/configuration"
        os.link(bad, tools / "keeps-the-inode")
        os.environ.update(LD_PRELOAD=str(tools / "bad.so"), BAD_INODE=str(bad.stat().st_ino))
    for _ in range(2):
        c.start("site-1")
        c.settle()
        status, shelf = c.ask("site-1", "/v1/status"), scratch()
        say({key: status[key] for key in ("serving", "records", "records_missing", "trouble")}, sorted(os.listdir(mirror / "office")))
        code, said = cli("backup", c.dir / "site-1", shelf)
        kinds = sorted(path.stem.split("-")[-1] for path in shelf.glob("*.tar"))
        say(code, kinds, said)
        c.kill("site-1")
    need(kinds == ["data", "keys", "trail"], f"BUG: the backup exits with {code} and writes only {kinds}: {said}")
    return "the backup is written"


run(check)
