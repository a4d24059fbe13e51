#!/usr/bin/env python3
"""Prints a VCF of imputed genotypes for DecodeBench. Its argument is a FORMAT of GT, DS, HDS and GP, such as GT:DS."""
import random
import sys

SAMPLES = 1000
RECORDS = 4000


def haplotype(frequency):
    """Most are certain, and the others have up to three decimals."""
    doubt = round(random.random() ** 4 / 2, 3) if random.random() < 0.3 else 0
    return 1 - doubt if random.random() < frequency else doubt


def field(keys, frequency):
    a, b = haplotype(frequency), haplotype(frequency)
    numbers = {"DS": [a + b], "HDS": [a, b], "GP": [(1 - a) * (1 - b), a + b - 2 * a * b, a * b]}
    return ":".join(f"{round(a)}|{round(b)}" if key == "GT" else ",".join(f"{round(x, 3):g}" for x in numbers[key]) for key in keys)


def main(keys):
    random.seed(1)
    print("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *(f"s{i}" for i in range(SAMPLES)), sep="\t")
    for record in range(1, RECORDS + 1):
        frequency = 0.5 * 0.002 ** random.random()
        fields = (field(keys.split(":"), frequency) for _ in range(SAMPLES))
        print(f"1\t{record}\trs{record}\tA\tC\t.\tPASS\t.\t{keys}", *fields, sep="\t")


if __name__ == "__main__":
    main(sys.argv[1])
