"""What a scenario sees of a cluster, whether it is on one machine or on many."""

import argparse
import json
import os
import shutil
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.devices import Counts
from harness.shell import run
from harness.team import Team
from harness.timeline import Mark, read_marks

Result = dict[str, Any]
LAST_MARKS_SECONDS = 1


class Cluster(ABC):
    """Every machine makes the same calls in the same order. Only the driver's results count."""

    workers: int
    machines: int
    disks: int
    racks: int
    part: str | None
    """This machine's share of a cohort, if it has one."""

    def __init__(self, options: argparse.Namespace, team: Team, conf: Path):
        self.options, self.team, self.is_driver = options, team, team.is_driver
        self.folder: Path = options.dir / "roost"
        self.certificate: Path | None = None
        self.paces: dict[str, float] = {}
        """Of each worker's cores, beside the median's."""
        self.saved: Path = options.dir / "saved"
        self.env = dict(os.environ, ROOST_CONF=str(conf))
        # Earlier versions have neither a trash to pass by, nor `du`.
        self.has_trash = "--purge" in self.roost("rm", "--help")
        self.purge = ["rm", "-r", *["--purge"] * self.has_trash]
        self.no_reuse = ["--no-reuse"] * ("--no-reuse" in self.roost("scan", "--help"))

    @abstractmethod
    def start(self, *meta_flags: str) -> None:
        """Starts the nodes that are down, and returns when all serve."""

    @abstractmethod
    def stop(self) -> None: ...

    @abstractmethod
    def worker_folders(self) -> list[Path]:
        """Those on this machine."""

    @abstractmethod
    def silence(self, machines: list[int]) -> None:
        """These workers' machines, counted rack by rack, die without a word until the next start."""

    @abstractmethod
    def silence_meta(self, name: str) -> None: ...

    def slow(self, machine: int, share: float) -> None:
        """Until the next start, a machine's workers have only this share of its disk and cores."""
        raise SystemExit("A slow worker needs separate machines")

    def starve(self, machine: int) -> None:
        """Until the next start, a crowd of busy processes shares a machine's cores with its workers."""
        raise SystemExit("A starved machine needs separate machines")

    def busiest_machine(self) -> int:
        """The one whose nodes have used the most CPU. Only the driver learns it."""
        raise SystemExit("The busiest machine needs separate machines")

    def written_bytes(self) -> int:
        """What the workers' disks have written so far, where machines can say."""
        return 0

    @contextmanager
    def watching(self) -> Iterator[dict[str, list[Counts]]]:
        """Afterwards the driver has each workers' machine's counts, step by step, where machines can give them."""
        yield {}

    def close(self) -> None:
        self.stop()

    def erase(self) -> None:
        self.stop()
        for folder in self.folder, self.saved:
            shutil.rmtree(folder, ignore_errors=True)
        self.folder.mkdir()
        self.team.gather()

    def rewind(self) -> None:
        """Puts every node's folder back as it was at the first call since the load."""
        self.stop()
        if self.saved.exists():
            shutil.rmtree(self.folder)
            copy_nodes(self.saved, self.folder)
        elif self.folder.exists():
            copy_nodes(self.folder, self.saved)
        self.team.gather()

    def forget_kept_input(self) -> None:
        self.stop()
        for folder in self.worker_folders():
            shutil.rmtree(folder / "kept", ignore_errors=True)

    def kept_bytes(self) -> int:
        folders = [folder / "kept" for folder in self.worker_folders() if (folder / "kept").exists()]
        # Files come and go meanwhile, which du reports as a failure.
        listed = subprocess.run(["du", "-sB1", *folders], capture_output=True, text=True).stdout if folders else ""
        return sum(self.team.gather(sum(int(line.split()[0]) for line in listed.splitlines())))

    def roost(self, *args: object) -> str:
        return run(self.options.roost, *args, env=self.env)

    def attempt(self, *args: object) -> subprocess.CompletedProcess[str]:
        """For a command that may fail."""
        return subprocess.run([self.options.roost, *map(str, args)], env=self.env, capture_output=True, text=True)

    def leader(self) -> Result:
        """Its remark says what is being copied."""
        for node in map(json.loads, self.attempt("status", "--json").stdout.splitlines()):
            if node["state"] == "leader":
                return node
        raise SystemExit("No metadata node leads")

    def marks(self, job: object) -> list[Mark]:
        """The last ones are logged after the job's end."""
        time.sleep(LAST_MARKS_SECONDS)
        return read_marks(self.leader()["address"], self.roost("token").strip(), job, self.certificate)

    def timed(self, *args: object) -> float:
        start = time.monotonic()
        self.roost(*args)
        return round(time.monotonic() - start, 2)

    def report(self, *args: object) -> Result:
        return json.loads(self.roost(*args, "--json"))

    def analyst(self, name: str) -> Path:
        """A new client file of hers."""
        conf = self.options.dir / f"{name}.conf"
        conf.unlink(missing_ok=True)
        self.roost("credential", name, conf)
        self.set_tls(conf)
        return conf

    def set_tls(self, conf: Path) -> None:
        lines = [line for line in conf.read_text().splitlines() if not line.startswith("tls=")]
        conf.write_text("\n".join([*lines, f"tls={self.options.tls}\n"]))

    def java(self, source: Path, conf: Path | None = None) -> list[object]:
        """Runs a client program on the measured version's libraries."""
        root = self.options.roost.resolve().parents[1]
        home = root if (root / "lib").exists() else root / "build/current"
        # The archive's Java has no compiler.
        jdk = os.environ.get("JAVA_HOME", f"{home}/jdk")
        return [f"{jdk}/bin/java", f"@{home}/jvm/common.options", "-XX:+UseParallelGC", "-cp", f"{home}/lib/*", source, conf or self.env["ROOST_CONF"]]

    def example(self, name: str) -> list[object]:
        home = self.options.roost.resolve().parents[1]
        return ["run", next(home.glob("*/roost-examples.jar")), f"roost.examples.{name}"]


def copy_nodes(source: Path, target: Path) -> None:
    """Blocks are linked, so no worker may punch holes in them."""
    shutil.copytree(source, target, symlinks=True, ignore=shutil.ignore_patterns("scratch*", "kept"),
                    copy_function=lambda file, copy: (os.link if "blocks" in Path(file).relative_to(source).parts else shutil.copy2)(file, copy))
