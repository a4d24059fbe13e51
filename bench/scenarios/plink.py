"""Times plink2 or REGENIE on PGEN, with a cohort's table and made-up calls of that cohort's frequencies and missing shares."""

import os
import time
from pathlib import Path

from harness.shell import run

MISSING_CALLS, BATCH = 0.02, 1050


def frequency(shape: str, draw: float, samples: int) -> float:
    """As the generator's Spectrum."""
    if shape == "night":
        return 0.001 * 500**draw
    if draw >= 0.97:
        return 0.01 * 50 ** ((draw - 0.97) / 0.03)
    first, last = 2**-0.5, (0.02 * samples) ** -0.5
    return (1 if draw < 0.5 else int((first + (last - first) * (draw - 0.5) / 0.47) ** -2)) / (2 * samples)


def write_calls(prefix: Path, shape: str, ids: list[str], variants: int) -> None:
    import numpy

    random, samples = numpy.random.default_rng(1), len(ids)
    batch_of = numpy.arange(samples) // BATCH
    with prefix.with_suffix(".bed").open("wb") as bed:
        bed.write(bytes([0x6C, 0x1B, 1]))
        for variant in random.permutation(variants):
            alleles = max(1, round(2 * samples * frequency(shape, (variant + 0.5) / variants, samples)))
            copies = numpy.bincount(random.choice(2 * samples, alleles, replace=False) // 2, minlength=samples)
            missing = random.random(samples) < MISSING_CALLS
            if shape != "night":
                missing |= (batch_of % 2 == 1) & (numpy.bincount(batch_of, copies)[batch_of] == 0)
            codes = numpy.where(missing, 1, numpy.array([3, 2, 0])[copies])
            bed.write((numpy.pad(codes, (0, -samples % 4)).reshape(-1, 4) @ [1, 4, 16, 64]).astype("uint8").tobytes())
    prefix.with_suffix(".bim").write_text("".join(f"1 v{at} 0 {at + 1} C A\n" for at in range(variants)))
    prefix.with_suffix(".fam").write_text("".join(f"F {each} 0 0 0 -9\n" for each in ids))
    run("plink2", "--bfile", prefix, "--make-pgen", "--out", prefix)


def plink2(prefix: Path, table: Path, phenotypes: list[str], covariates: list[str], threads: int) -> None:
    run("plink2", "--pfile", prefix, "--pheno", table, "--pheno-name", *phenotypes, "--covar", table, "--covar-name", *covariates,
        "--covar-variance-standardize", "--glm", "omit-ref", "hide-covar", "--threads", threads, "--memory", 8000, "--out", prefix)


def regenie(prefix: Path, table: Path, phenotypes: list[str], covariates: list[str], threads: int) -> None:
    """Its second step, with approximate Firth, and without its usual floor of five copies."""
    model = ["--bt", "--cc12", "--firth", "--approx"] if phenotypes[0].startswith("CASE") else ["--qt"]
    run("regenie", "--step", 2, "--pgen", prefix, "--phenoFile", table, "--phenoColList", ",".join(phenotypes), "--covarFile", table,
        "--covarColList", ",".join(covariates), *model, "--minMAC", 0.5, "--ignore-pred", "--bsize", 400, "--threads", threads, "--out", prefix)


PEERS = {"plink2": plink2, "regenie": regenie}


def measure(peer: str, cohort: Path, phenotypes: list[str], variants: int) -> dict[str, object]:
    """Runs it on so many variants and on three times as many, which tells a variant's cost from the start's."""
    table, prefix = cohort / "pheno.tsv", cohort / "calls"
    shape = dict(line.split("=") for line in (cohort / "cohort.properties").read_text().split())["shape"]
    header, *rows = table.read_text().splitlines()
    covariates = [name for name in header.split() if name.startswith("COV")]
    table = cohort / "peer.tsv"
    table.write_text("".join([f"FID\t{header[1:]}\n", *(f"F\t{row}\n" for row in rows)]))
    seconds = []
    for count in variants, 3 * variants:
        write_calls(prefix, shape, [row.split("\t", 1)[0] for row in rows], count)
        start = time.monotonic()
        PEERS[peer](prefix, table, phenotypes, covariates, len(os.sched_getaffinity(0)))
        seconds.append(round(time.monotonic() - start, 2))
    return {"variants": [variants, 3 * variants], "seconds": seconds, "ms_a_row": round(500 * (seconds[1] - seconds[0]) / variants / len(phenotypes), 3)}
