"""The options, samples and tables that array-cohort and gene-cohort share. Needs numpy and pandas."""

import argparse
from pathlib import Path

import numpy as np
import pandas as pd

COVARIATES = 20


def begin(description, **sizes):
    """Makes the folder, and returns the options, a seeded generator and the samples' ids."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path)
    for name, usual in (sizes | {"seed": 1}).items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    o = parser.parse_args()
    (o.dir / "in").mkdir(parents=True)
    return o, np.random.default_rng(o.seed), [f"S{i:07}" for i in range(o.samples)]


def write_fam(path, ids):
    path.write_text("".join(f"{name} {name} 0 0 0 -9\n" for name in ids))


def write_tables(out, rng, o, ids, burden):
    x = rng.normal(size=(o.samples, COVARIATES))
    x[:, 1] = x[:, 1] > 0
    pd.DataFrame({"FID": ids, "IID": ids} | {f"C{j + 1}": x[:, j] for j in range(COVARIATES)}).to_csv(
        out / "covar.tsv", sep="\t", index=False, float_format="%.4f")
    risk, linear, columns = 0.7 * x[:, 0] + 0.5 * x[:, 1] + 0.3 * burden, o.phenotypes // 5, {"FID": ids, "IID": ids}
    for i in range(linear):
        columns[f"Q{i + 1}"] = risk + rng.normal(size=o.samples)
    for i in range(o.phenotypes - linear):
        liability = risk + rng.logistic(size=o.samples)
        columns[f"D{i + 1}"] = (liability > np.quantile(liability, 1 - 0.3 * 150 ** -(i % 8 / 7))).astype(np.int8)
    pd.DataFrame(columns).to_csv(out / "pheno.tsv", sep="\t", index=False, float_format="%.3f")
