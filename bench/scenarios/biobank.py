"""The real night's cohort: its genotypes and table, the commands that fit and scan it, and the check of its rows."""

import gzip
import hashlib
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from harness.cluster import Cluster
from harness.pinned import Pinned
from harness.shell import run
from scenarios.phenome import count_rows, names, save_as_text, shares

SHAPES = {"calls": ("biobank", 0.225), "imputed": ("imputed", 1.0)}
"""With the share of variants that reach --min-mac."""
MIN_MAC, HIT = "--min-mac=20", "--max-p=1e-5"
TABLE, MODEL, ROWS = "/pheno.tsv.gz", "/model", "/rows"
STUDY = "study.txt"
CROWDED_REGION = "6", 28_500_000, 33_500_000


@dataclass
class Setting:
    slice: str
    samples: int
    phenotypes: int
    rows: int
    model: bool
    seed: int
    diverse: bool

    def variants(self, rows: float) -> int:
        """A multiple of the generator's 200 blocks. Fewer variants are always among more, and share their table."""
        return 200 * max(1, round(rows / self.phenotypes / SHAPES[self.slice][1] / 200))


class Biobank:
    def __init__(self, cluster: Cluster | Pinned, setting: Setting, model_variants: int):
        self.cluster, self.options, self.setting, self.model_variants = cluster, cluster.options, setting, model_variants
        self.names, self.table = names("mixed", setting.phenotypes), self.options.dir / "table"

    def study(self, phenotypes: list[str]) -> list[str]:
        """The generator names the phenotypes first, and then the covariates and how to read the files."""
        flags = (self.table / STUDY).read_text().split()[1:]
        return [f"--pheno={TABLE}", f"--pheno-name={','.join(phenotypes)}", *flags]

    def some(self, count: int) -> list[str]:
        """Up to so many phenotypes, in the mix of all."""
        return names("mixed", min(count, len(self.names)))

    def generate(self, folder: Path, variants: int, *flags: str) -> str:
        setting = self.setting
        shutil.rmtree(folder, ignore_errors=True)
        return run(self.options.generator, "generate", folder, f"--shape={SHAPES[setting.slice][0]}", f"--samples={setting.samples}",
                         f"--variants={variants}", f"--seed={setting.seed}", "--phenome", *["--diverse"] * setting.diverse,
                         *(f"--{kind}={count}" for kind, count in shares("mixed", setting.phenotypes).items()), *flags, env=self.cluster.env)

    def write_table(self, *flags: str) -> None:
        """The cluster gets it in gzip, since it holds three copies, and each worker one more."""
        study = self.generate(self.table, self.model_variants, "--part=0/1", *flags)
        (self.table / STUDY).write_text(study)
        with (self.table / "pheno.tsv").open("rb") as plain, (self.table / TABLE[1:]).open("wb") as packed, ThreadPoolExecutor() as pool:
            packed.writelines(pool.map(partial(gzip.compress, compresslevel=4, mtime=0), iter(partial(plain.read, 16 << 20), b"")))

    def change_tables_bytes(self) -> None:
        """By an empty member of gzip. A runner would not parse the same bytes again."""
        with (self.table / TABLE[1:]).open("ab") as packed:
            packed.write(gzip.compress(b""))

    def hits(self) -> str:
        """Where the table has them."""
        return re.findall("hits=(.*)", (self.table / "cohort.properties").read_text())[0].lower()

    def put_table(self) -> None:
        self.cluster.roost("put", self.table / TABLE[1:], TABLE)

    def withdrawn(self) -> list[str]:
        return [Path(folder).name for folder in (self.table / "withdrawn.txt").read_text().split()]

    def first_scan(self, genotypes: str) -> list[str]:
        """Of one disease. It leaves the genotypes decoded."""
        return ["scan", f"--input={genotypes}", *self.study(["CASE2"]), MIN_MAC, f"--output=/first{genotypes}"]

    def fit(self, genotypes: str) -> list[str]:
        self.cluster.roost("put", self.table / "array.txt", "/first/array.txt")
        return ["fit", f"--input={genotypes}", *self.study(self.names), "--extract=/first/array.txt", "--no-loco", f"--output={MODEL}"]

    def scan(self, genotypes: str, phenotypes: list[str]) -> list[str]:
        return ["scan", f"--input={genotypes}", *self.study(phenotypes), *[f"--model={MODEL}"] * self.setting.model, MIN_MAC,
                "--format=parquet", f"--output={ROWS}"]

    def count_rows(self, variants: int) -> int:
        return count_rows(self.cluster, ROWS, variants * len(self.names))

    def digest(self) -> str:
        """Of the stored checksums of all but the summary."""
        entries = map(json.loads, self.cluster.roost("ls", "-lR", ROWS, "--json").splitlines())
        files = [(entry["path"], entry["size"], entry["crc32c"]) for entry in entries if entry["type"] == "file" and "/_" not in entry["path"]]
        if not files or any(checksum is None for _, _, checksum in files):
            raise SystemExit(f"{ROWS} lacks checksums")
        return hashlib.sha256(repr(files).encode()).hexdigest()[:16]

    def count_hits(self) -> dict[str, int]:
        hits = [line.split("\t", 3) for line in self.cluster.roost("results", ROWS, HIT).splitlines()[1:]]
        diseases = [(contig, int(position)) for name, contig, position, _ in hits if name.startswith("CASE")]
        own, start, end = CROWDED_REGION
        return {"all": len(hits), "diseases": len(diseases), "in_region": sum(contig == own and start <= at < end for contig, at in diseases)}

    def verify(self, variants: int, refits: int) -> str:
        """A linear phenotype, one that is skewed among diverse people, a disease with hits in the crowded region, and a rare one of one sex."""
        checked, local = [name for name in ("PHENO1", "PHENO3", "CASE1", "CASE10") if name in self.names], self.options.dir / "rows"
        shutil.rmtree(local, ignore_errors=True)
        model = ["design.bin", "variants.tsv", *(f"{each}.weights" for each in checked)] * self.setting.model
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: save_as_text(self.cluster, ROWS, name, local), checked))
            list(pool.map(lambda name: self.cluster.roost("get", f"{MODEL}/{name}", local / "model" / name), model))
        recipe = self.table / "cohort.properties"
        recipe.write_text(re.sub("variants=.*", f"variants={variants}", recipe.read_text()))
        verdict = run(self.options.generator, "verify", self.table, local, f"--pheno-name={','.join(checked)}", MIN_MAC, f"--rows={refits}",
                      *[f"--model={local / 'model'}"] * self.setting.model)
        shutil.rmtree(local)
        return verdict.strip()
