#!/usr/bin/env python3
"""Makes this folder's files: made-up VCFs, and the same calls as plink2 and bcftools write them."""
import gzip
import os
import random
import subprocess
from pathlib import Path

# At 256, a sample's number in a .pgen takes one byte more than its specification says.
SAMPLES = 256
HEADER = """##fileformat=VCFv4.3
##contig=<ID=1,length=248956422>
##contig=<ID=X>
##FILTER=<ID=Low,Description="Has \\"ID=x,IDX=1>\\" in its text">
""" + "".join(
    f'##FORMAT=<ID={key},Number={number},Type={kind},Description="">\n'
    for key, number, kind in map(str.split, "GT 1 String,DS A Float,GP G Float,AD R Integer,DP 1 Integer,GQ 1 Integer,FT 1 String".split(","))
)
ODD_HEADER = """##INFO=<ID=END,Number=1,Type=Integer,Description="">
##INFO=<ID=PR,Number=0,Type=Flag,Description="">
##INFO=<ID=DP,Number=1,Type=Integer,Description="">
"""


def write(name, records):
    columns = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT".split() + [f"S{i}" for i in range(SAMPLES)]
    text = HEADER + ODD_HEADER * (name == "odd") + "".join("\t".join(map(str, line)) + "\n" for line in [columns, *records])
    Path(f"{name}.vcf.gz").write_bytes(gzip.compress(text.encode(), mtime=0))


def call(weights, haploid, marks):
    if random.random() < 0.01:
        return "./."
    return random.choice(marks).join(map(str, random.choices(range(len(weights)), weights, k=1 if haploid else 2)))


def calls():
    """Rare, common and linked variants, then several ALTs, then X, on which odd samples are haploid."""
    cells = []
    for i in range(40):
        alts = 1 if i < 24 or i > 35 else [2, 3, 5, 7][i % 4]
        weights = [[0.01, 300, 8, 1][i // 2 % 4] if alts == 1 else 2, 1, *[[0.02, 1, 0.1][i % 3]] * (alts - 1)]
        fresh = [call(weights, i >= 34 and s % 2, ["/", "|", "/|"][i % 3]) for s in range(SAMPLES)]
        if i in (7, 8, 9, 15, 16, 23):
            fresh[5:] = [cell.translate(str.maketrans("01", "10")) if i > 8 else cell for cell in cells[5:]]
        cells = fresh if i != 20 else fresh[:6] + ["./."] * (SAMPLES - 6)
        yield ["X" if i >= 34 else 1, 5_000_000 + i, f"rs{i}", "A", ",".join("C G T CC CG CT GG".split()[:alts]), ".", "Low" if i == 5 else ".", ".", "GT", *cells]


def dosages():
    """In fifths, which 8 and 16 bits hold exactly."""
    for i in range(12):
        cells = []
        for s in range(SAMPLES):
            gt = call([[30, 2, 0.1][i // 3 % 3], 1], i >= 9 and s % 2, "/")
            doubt = 0.2 * (random.random() < [0.01, 0.4, 1][i % 3]) * (-1 if "1" in gt else 1)
            cells.append(gt if gt == "./." else f"{gt}:{gt.count('1') + doubt:g}")
        yield ["X" if i >= 9 else 1, 5_000_000 + i, f"rs{i}", "A", "C", ".", ".", ".", "GT:DS", *cells]


def odd():
    """What only VCF and BCF can hold."""
    for site, keys, fields in [
        ("0 probe A C . . .", "GT", "0/0 0/1"),
        ("1 . A C . . PR", "GT", "0/0 0|1 ./1 0/. . 1 0/1/1"),
        ("2 a;b A C,G . PASS DP=9", "GT:AD:DP:GQ", "0/0:9,0,0:9:30 0/2:.:300:5 1/1:0,2,0:2:6 1/2:.:.:. ./0"),
        ("3 . A . . . .", "GT:DS", "0/0:. ./.:."),
        ("4 . N <DEL> . . END=90", "GT:FT", "0/0:PASS 0/1:Shallow 1/1:."),
        ("5 . A C . Low .", "GT", "0 1"),
        ("6 . A C . . .", "GT:DS:GP", "0/0:0.125:. 0/1:.:0.1,0.7,0.2 1/1 ./.:1.5 1/1:2.005"),
        ("7 . A C . . .", "GT:DS:DP", "0/0:0.031:4 0/1:1:12 1/1:1.99:. ./.:.:0"),
        ("8 . ACCCCCCCCCCCCCCCCCCCCG A . . .", "AD", "1,2"),
    ]:
        yield [1, *site.split(), keys, *random.choices(fields.split(), k=SAMPLES)]


def run(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


os.chdir(Path(__file__).parent)
random.seed(1)
Path("pheno.tsv").write_text("#IID\tSEX\tY\n" + "".join(f"S{s}\t{2 - s % 2}\t{random.gauss(0, 1):.2f}\n" for s in range(SAMPLES)))
for records in calls, dosages, odd:
    write(records.__name__, records())
    run(f"bcftools view --no-version -O{'u' if records is odd else 'b'} {records.__name__}.vcf.gz > {records.__name__}.bcf")
PLINK = "plink2 --update-sex pheno.tsv --vcf"
run(f"{PLINK} calls.vcf.gz --make-pgen --out calls")
run(f"{PLINK} dosages.vcf.gz --make-bed --out dosages")
run(f"{PLINK} dosages.vcf.gz dosage=DS --make-pgen vzs --out dosages")
run("plink2 --pfile dosages vzs --export bgen-1.2 bits=8 ref-first id-paste=iid --out zlib")
run("plink2 --pfile dosages vzs --export bgen-1.3 bits=16 ref-first id-paste=iid --out zstd")
run("rm *.log *.sample")
