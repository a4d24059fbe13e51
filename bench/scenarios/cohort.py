"""A generated cohort in a cluster, and the nights that it goes through."""

import hashlib
import json
import shutil
import subprocess
import time
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.shell import run

INPUT, ARRIVALS, WARM_UP = "/cohort/vcf", "/arrivals", "/warm-up"


class Cohort:
    """The driver remembers the night between runs of the command, so that a loaded cluster can be used again."""

    def __init__(self, cluster: Cluster):
        self.cluster, self.options = cluster, cluster.options
        self.files: Path = self.options.source / f"{self.options.shape}-{self.options.seed}"
        self.night_file = cluster.folder / "night"

    def generate(self, folder: Path, *flags: object) -> list[str]:
        """Returns the options to scan it with."""
        shutil.rmtree(folder, ignore_errors=True)
        shape = "--shape", self.options.shape, "--seed", self.options.seed
        return run(self.options.generator, "generate", folder, *shape, *self.options.cohort_flags, *flags, env=self.cluster.env).split()

    def generate_part(self, folder: Path, night: int = 1) -> None:
        if self.cluster.part and not (folder / "complete").exists():
            self.generate(folder, "--night", night, "--part", self.cluster.part)
            (folder / "complete").touch()

    def put_part(self, folder: Path, path: object, night: int = 1) -> None:
        cluster = self.cluster
        if cluster.part and self.options.direct:
            self.generate(folder, "--night", night, "--part", cluster.part, "--put", path, *["--here"] * (len(cluster.team.hosts) > 1))
        elif cluster.part:
            self.generate_part(folder, night)
            # A later night may leave a machine without a file.
            if (folder / "vcf").exists():
                cluster.roost("put", folder / "vcf", f"{path}/vcf")

    def night(self) -> int:
        return self.cluster.team.announce(self.cluster.is_driver and int(self.night_file.read_text()))

    def load(self) -> Result:
        """Onto an empty cluster, with each machine putting its own part."""
        cluster = self.cluster
        if not self.options.direct:
            self.generate_part(self.files)
        cluster.erase()
        cluster.start()
        return self.load_running()

    def load_running(self) -> Result:
        cluster = self.cluster
        start = time.monotonic()
        self.put_part(self.files, Path(INPUT).parent)
        if cluster.is_driver and not cluster.part:
            self.put_others()
        loaded = cluster.team.gather(cluster.part and time.monotonic() - start)
        if cluster.is_driver and cluster.part:
            self.put_others()
        return {"seconds": round(max(filter(None, loaded)), 2)} | self.size(INPUT) if cluster.is_driver else {}

    def put_others(self) -> None:
        """The first night's table, and the cohort that warms up."""
        cluster = self.cluster
        self.night_file.write_text("1")
        self.put_table(1)
        other = self.options.dir / "warm-up"
        shutil.rmtree(other, ignore_errors=True)
        flags = run(self.options.generator, "generate", other, "--shape=demo", f"--bytes={20 * min(60, cluster.workers)}m")
        cluster.roost("put", other, WARM_UP)
        (cluster.folder / "warm-up.flags").write_text(flags)

    def table_folder(self, night: int) -> Path:
        return self.options.dir / f"table{night}"

    def put_table(self, night: int) -> None:
        """A later night's has a phenotype more, which is the one that it scans."""
        folder, kind = self.table_folder(night), "case-control" if self.options.disease else "linear"
        flags = self.generate(folder, "--night", night, "--part=0/1", f"--{kind}={min(2, night)}")
        (folder / "flags").write_text(" ".join([self.phenotype_flag(night), *flags[1:]]))
        self.cluster.roost("put", folder / "pheno.tsv", f"/cohort/pheno{night}.tsv")

    def phenotype_flag(self, night: int) -> str:
        return f"--pheno-name={'CASE' if self.options.disease else 'PHENO'}{min(2, night)}"

    def warm_up(self) -> None:
        """A real night lasts an hour, so compiling is no part of it."""
        if self.cluster.is_driver:
            flags = (self.cluster.folder / "warm-up.flags").read_text().split()
            self.cluster.attempt(*self.cluster.purge, "/warmed")
            self.cluster.roost("scan", f"--input={WARM_UP}/vcf", f"--pheno={WARM_UP}/pheno.tsv", "--output=/warmed", *self.cluster.no_reuse, *flags)

    def deliver_next(self) -> None:
        """Stores the next night's files and table beside the input, unless they are there."""
        cluster, night = self.cluster, self.night() + 1
        if cluster.team.announce(cluster.is_driver and cluster.attempt("ls", f"/cohort/pheno{night}.tsv").returncode == 0):
            return
        arrivals = self.options.source / "arrivals"
        shutil.rmtree(arrivals, ignore_errors=True)
        self.put_part(arrivals, f"{ARRIVALS}{night}", night)
        if cluster.is_driver:
            self.put_table(night)
        cluster.team.gather()

    def advance(self) -> Result:
        """Moves the delivered batches into the input, and removes the withdrawn ones."""
        cluster, night = self.cluster, self.night() + 1
        if not cluster.is_driver:
            return {}
        new_bytes = self.size(f"{ARRIVALS}{night}")["input_bytes"]
        cluster.roost("mv", f"{ARRIVALS}{night}/vcf", f"{INPUT}/night{night}")
        for folder in (self.table_folder(night) / "withdrawn.txt").read_text().split():
            places = [INPUT, *(f"{INPUT}/night{earlier}" for earlier in range(2, night))]
            if all(cluster.attempt(*cluster.purge, f"{place}/{Path(folder).name}").returncode for place in places):
                raise SystemExit(f"{folder} could not be withdrawn")
        self.night_file.write_text(str(night))
        return {"new_bytes": new_bytes}

    def size(self, path: str) -> Result:
        if self.cluster.has_trash:
            total = json.loads(self.cluster.roost("du", path, "--json").splitlines()[-1])
            return {"input_bytes": total["bytes"], "files": total["files"]}
        entries = map(json.loads, self.cluster.roost("ls", "-R", path, "--json").splitlines())
        sizes = [entry["size"] for entry in entries if entry["type"] == "file"]
        return {"input_bytes": sum(sizes), "files": len(sizes)}

    def scan(self, night: int, output: str) -> list[object]:
        flags = (self.table_folder(night) / "flags").read_text().split() if self.cluster.is_driver else []
        return ["scan", "--input", INPUT, "--pheno", f"/cohort/pheno{night}.tsv", "--output", output, *flags]

    def check(self, night: int, output: str) -> Result:
        """Refits rows independently, and removes the output. Scans of one night by one version must have one digest."""
        rows = self.options.dir / "rows"
        shutil.rmtree(rows, ignore_errors=True)
        self.cluster.roost("get", output, rows)
        self.cluster.roost(*self.cluster.purge, output)
        verified = subprocess.run([self.options.generator, "verify", self.table_folder(night), rows, self.phenotype_flag(night), "--rows=100"],
                                  capture_output=True, text=True)
        digest = hashlib.sha256(b"".join(part.read_bytes() for part in sorted(rows.glob("part-*"))))
        return {"right": verified.returncode == 0, "check": (verified.stdout + verified.stderr).strip(), "digest": digest.hexdigest()[:16]}
