"""The least time in which any system could scan a cohort: the slowest of its disks, its cores and its uplinks."""

import argparse
import os
import random
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path

MIB = 1 << 20
# Of text, on one core: the best rates of the peers' kernel (peers/README.md) and of libdeflate on GT:DP:GQ.
PARSED_BYTES_PER_SECOND = 1.4e9
INFLATED_BYTES_PER_SECOND = 1.23e9
SAMPLED_FILES = 200
SAMPLED_LINES = 20


@dataclass(frozen=True)
class CohortSize:
    stored_bytes: int
    plain_bytes: int
    inflated_bytes: int
    genotype_bytes: float
    """All calls at two bits each, deflated. Estimated from a sample."""

    @staticmethod
    def of(cohort: Path) -> "CohortSize":
        plain, compressed = sorted(cohort.rglob("*.vcf")), sorted(cohort.rglob("*.vcf.gz"))
        plain_bytes = sum(file.stat().st_size for file in plain)
        recipe = dict(line.split("=") for line in (cohort / "cohort.properties").read_text().split())
        calls = int(recipe["variants"]) * int(recipe["samples"])
        return CohortSize(plain_bytes + sum(file.stat().st_size for file in compressed), plain_bytes,
                          sum(map(bgzf_text_bytes, compressed)), calls * deflated_bytes_per_call(plain))


def bgzf_text_bytes(file: Path) -> int:
    text_bytes = 0
    with file.open("rb") as blocks:
        while header := blocks.read(18):
            blocks.seek(struct.unpack_from("<H", header, 16)[0] + 1 - 18 - 4, os.SEEK_CUR)
            text_bytes += struct.unpack("<I", blocks.read(4))[0]
    return text_bytes


def deflated_bytes_per_call(files: list[Path]) -> float:
    codes: list[int] = []
    for file in random.Random(0).sample(files, min(SAMPLED_FILES, len(files))):
        with file.open() as lines:
            records = (line for line in lines if not line.startswith("#"))
            for _, record in zip(range(SAMPLED_LINES), records):
                codes += [3 if "." in call else call.count("1") for call in record.split()[9:]]
    packed = bytes(a | b << 2 | c << 4 | d << 6 for a, b, c, d in zip(*[iter(codes)] * 4))
    return len(zlib.compress(packed)) / len(codes)


@dataclass(frozen=True)
class Floor:
    """In seconds. A device without a throttle counts as taking no time."""

    disks: float
    cores: float
    uplinks: float

    @staticmethod
    def of(size: CohortSize, output_bytes: int, options: argparse.Namespace) -> "Floor":
        disk_rate = options.racks * options.workers_per_rack * options.disk_mib_s * MIB
        uplink_rate = options.racks * options.uplink_mib_s * MIB
        core_seconds = (size.inflated_bytes / INFLATED_BYTES_PER_SECOND
                        + (size.plain_bytes + size.inflated_bytes) / PARSED_BYTES_PER_SECOND)
        return Floor((size.stored_bytes + 3 * output_bytes) / disk_rate if disk_rate else 0,
                     core_seconds / len(os.sched_getaffinity(0)),
                     size.genotype_bytes * (1 - 1 / options.racks) / uplink_rate if uplink_rate else 0)

    @property
    def seconds(self) -> float:
        return max(self.disks, self.cores, self.uplinks)

    def compare(self, seconds: float) -> str:
        return (f"{seconds / self.seconds:.3f} x the floor of {self.seconds:.2f} s "
                f"(disks {self.disks:.2f}, cores {self.cores:.2f}, uplinks {self.uplinks:.2f})")
