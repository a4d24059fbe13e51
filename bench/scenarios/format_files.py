#!/usr/bin/env python3
"""Writes one made-up imputed cohort in each format, for DecodeBench. Needs numpy, plink2 and bcftools.

usage: format_files.py STEM SAMPLES VARIANTS
"""
import subprocess
import sys

import numpy as np

HEADER = """##fileformat=VCFv4.2
##contig=<ID=1>
##FORMAT=<ID=GT,Number=1,Type=String,Description="Call">
##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT"""
CELLS = np.array([f"{('0/0', '0/1', '1/1')[round(d / 1000)]}:{d / 1000:g}" for d in range(2001)], object)


def main(stem, samples, variants):
    """Frequencies are even on a log scale. Doubtful dosages are about twice as many as carriers."""
    rng = np.random.default_rng()
    with open(f"{stem}.vcf", "w") as out:
        print(HEADER, *(f"S{i}" for i in range(samples)), sep="\t", file=out)
        for variant in range(1, variants + 1):
            frequency = 10 ** rng.uniform(-3.5, -0.3)
            doubt = rng.normal(0, 0.1, samples) * (rng.random(samples) < 4 * frequency)
            dosages = 2 - abs(2 - abs(rng.binomial(2, frequency, samples) + doubt))
            print(f"1\t{variant}\trs{variant}\tA\tC\t.\t.\t.\tGT:DS\t" + "\t".join(CELLS[(1000 * dosages).astype(int)]), file=out)
    for command in (
        f"bcftools view -Ob -o {stem}.ds.bcf {stem}.vcf",
        f"bcftools annotate -x FMT/DS -Ob -o {stem}.gt.bcf {stem}.ds.bcf",
        f"plink2 --memory 2000 --vcf {stem}.vcf --make-pgen --out {stem}.gt",
        f"plink2 --memory 2000 --vcf {stem}.vcf dosage=DS --make-pgen --out {stem}.ds",
        f"plink2 --memory 2000 --pfile {stem}.gt --make-bed --out {stem}.gt",
        f"plink2 --memory 2000 --pfile {stem}.ds --export bgen-1.2 bits=8 ref-first --out {stem}.zlib",
        f"plink2 --memory 2000 --pfile {stem}.ds --export bgen-1.2 bits=8 --out {stem}.alt-first",
        f"plink2 --memory 2000 --pfile {stem}.ds --export bgen-1.3 bits=16 ref-first --out {stem}.zstd",
    ):
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
