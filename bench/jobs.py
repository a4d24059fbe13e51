"""The jobs that bench/night times. Each loads /cohort and /warm-up, gives its command, and checks /out."""

import argparse
import gzip
import hashlib
import json
import random
import shutil
from pathlib import Path

from floor import CohortSize, Floor
from localcluster import Cluster

SMALL_JOBS = 19
SMALL_JOB_BYTES = 4 << 20


class Scan:
    def __init__(self, cluster: Cluster, folder: Path, options: argparse.Namespace):
        self.local = folder / "cohort"
        generate = "generate", "--shape", options.job, "--seed"
        self.flags = cluster.run(*generate, options.seed, self.local, "--bytes", int(options.bytes or 4e9)).split()
        cluster.run(*generate, options.seed + 1, folder / "warm-up", "--bytes", "100m", "--files", 500)
        self.size = CohortSize.of(self.local)
        small_files = sorted(file for file in self.local.rglob("*.vcf*") if file.stat().st_size <= SMALL_JOB_BYTES)
        files = random.Random(options.seed).sample(small_files, SMALL_JOBS)
        self.records_by_file = {f"/cohort/{file.relative_to(self.local)}": count_records(file) for file in files}
        for cohort in self.local, folder / "warm-up":
            cluster.run("put", cohort, f"/{cohort.name}")
            shutil.rmtree(cohort / "vcf")

    def command(self, cohort: str, output: str, file: str = "") -> list[str]:
        return ["scan", "--input", file or f"{cohort}/vcf", "--pheno", f"{cohort}/pheno.tsv", "--output", output, *self.flags]

    def check(self, cluster: Cluster, seconds: float, options: argparse.Namespace) -> str:
        result = cluster.folder / "result"
        cluster.run("get", "/out", result)
        table = read_table(result)
        # Verifying takes longer than scanning, so it is not repeated for the same bytes.
        verified = self.local / f"verified-{hashlib.sha256(table).hexdigest()}"
        if not verified.exists():
            cluster.run("verify", self.local, result)
            verified.touch()
        return Floor.of(self.size, len(table), options).compare(seconds)


def count_records(file: Path) -> int:
    with (gzip.open if file.suffix == ".gz" else open)(file, "rb") as lines:
        return sum(not line.startswith(b"#") for line in lines)


def read_table(result: Path) -> bytes:
    return b"".join(part.read_bytes() for part in sorted(result.glob("part-*")))


class Sort:
    """In a skewed sort, a quarter of the records have one key."""

    def __init__(self, cluster: Cluster, _: Path, options: argparse.Namespace):
        self.jar = str(cluster.examples)

        def generate(path: str, size: float, seed: int) -> dict:
            maps = 8 * options.racks * options.workers_per_rack
            return json.loads(cluster.run(*self.run("Generate"), "--maps", maps, "--output", path, "--json",
                                          "--", int(size / 100), seed, 25 if options.job == "skewed-sort" else 0))

        generate("/warm-up", 2e7, options.seed + 1)
        self.counters = generate("/cohort", options.bytes or 5e8, options.seed)["counters"]

    def run(self, name: str) -> list[str]:
        return ["run", self.jar, f"roost.examples.sort.{name}"]

    def command(self, cohort: str, output: str) -> list[str]:
        return [*self.run("Sort"), "--input", cohort, "--output", output]

    def check(self, cluster: Cluster, *_: object) -> str:
        counters = json.loads(cluster.run(*self.run("Validate"), "--input", "/out", "--output", "/checked", "--json"))["counters"]
        if any(counters[name] != self.counters[name] for name in ("records", "checksum")):
            raise SystemExit(f"The sort gave {counters}, not {self.counters}")
        return "in order"


JOBS = {"night": Scan, "small": Scan, "sort": Sort, "skewed-sort": Sort}
