"""A site whose learner is tests/learners/puppet.py."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

from federation import ROOT, TAMSIN, eventually

PATIENTS = [f"patient-{number}" for number in range(120)]


class Show:
    """One federation of one site with one training thread, and a copy of the learner."""

    def __init__(self, federation, folder):
        self.learner = Path(shutil.copy(ROOT / "tests/learners/puppet.py", folder))
        self.net = federation(1, "--worker", self.command())
        self.site = self.net.folder / "site-1"
        self.edit("site.toml", "# threads = 4", "threads = 1")

    def command(self, **environment):
        settings = " ".join(f"{name}={value}" for name, value in environment.items())
        return f"env {settings} {sys.executable} -m tamsin.worker {self.learner}"

    def edit(self, name, old, new):
        text = (self.site / name).read_text()
        assert old in text
        (self.site / name).write_text(text.replace(old, new))

    def begin(self):
        self.net.start().load("site-1", PATIENTS)
        return self

    def restart(self):
        self.net.kill("site-1")
        self.net.start("site-1")

    def status(self):
        return self.net.call("site-1", "/v1/status").json()

    def has_trouble(self, words):
        eventually(lambda: words in (self.status().get("trouble") or ""))

    def settled_version(self):
        self.net.settle()
        return self.status()["model_version"]

    def audit(self):
        """The exit code, and what it printed."""
        done = subprocess.run([TAMSIN, "audit", self.site, "--json"], capture_output=True, text=True)
        assert done.stdout, done.stderr
        return done.returncode, json.loads(done.stdout)
