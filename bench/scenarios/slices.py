"""A slice of the real night: two sizes of one cohort on a local cluster, saved as it is before their second night."""

import argparse
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import asdict
from pathlib import Path

from harness.cluster import Result
from harness.pinned import Pinned, cpu_seconds
from harness.shell import family, signal_family
from scenarios.biobank import SHAPES, TABLE, Biobank, Setting
from scenarios.phenome import DEATH_AT

SIZES = {"small": 0.2, "large": 1.0}
"""The smaller has some of the larger's variants. They share the table and the model."""
FEWEST_TESTED = 200
LINKED_FROM_BYTES = 1 << 20


class Slice(Pinned):
    def __init__(self, options: argparse.Namespace, setting: Setting):
        super().__init__(options)
        self.setting = setting
        self.biobank = Biobank(self, setting, self.variants("small"))
        self.saved, self.record = options.dir / "saved", options.dir / "saved.json"
        self.table_hits = ""
        self.checked: dict[str, Result] = {}

    def variants(self, size: str) -> int:
        return self.setting.variants(SIZES[size] * self.setting.rows)

    def load(self, size: str, night: int) -> None:
        folder = self.options.dir / "genotypes"
        self.biobank.generate(folder, self.variants(size), f"--night={night}", "--part=1/1")
        self.roost("put", folder / "vcf", f"/{size}/night{night}")
        shutil.rmtree(folder)

    def new_table(self, hits: str) -> None:
        if self.table_hits != hits:
            self.biobank.write_table("--night=2", f"--hits={hits}")
            self.table_hits = hits

    def timed(self, *command: str) -> Result:
        before, free = self.clocks(), []
        with ThreadPoolExecutor() as pool:
            job = pool.submit(lambda: (self.roost(*command, "--json"), self.clocks()))
            while not free or not wait([job], timeout=1).done:
                free.append(shutil.disk_usage(self.folder).free)
        report, after = job.result()
        return {name: round(now - before[name], 1) for name, now in after.items()} | {"more_disk_bytes": free[0] - min(free), "report": json.loads(report)}

    def prepare(self) -> Result:
        """Unless that is done. Returns what its steps took."""
        if self.record.exists():
            if json.loads(self.record.read_text())["setting"] != asdict(self.setting):
                raise SystemExit(f"{self.options.dir} was prepared with other flags. Give them again, or another --dir")
            return {}
        if self.setting.model and self.variants("small") * SHAPES[self.setting.slice][1] < FEWEST_TESTED:
            raise SystemExit("The smaller size has too few variants for a model. Give more --rows")
        self.stop()
        for left_over in self.folder, self.saved:
            shutil.rmtree(left_over, ignore_errors=True)
        self.options.dir.mkdir(parents=True, exist_ok=True)
        start, steps = time.monotonic(), {}
        self.start()
        self.biobank.write_table()
        self.biobank.put_table()
        for size in SIZES:
            self.load(size, 1)
            steps[f"first night, {size}"] = self.timed(*self.biobank.first_scan(f"/{size}"))["seconds"]
            if size == "small" and self.setting.model:
                steps["fit"] = self.timed(*self.biobank.fit("/small"))["seconds"]
        for path in "/first", TABLE:
            self.roost("rm", "-r", "--purge", path)
        self.new_table("crowded")
        for size in SIZES:
            self.load(size, 2)
            for folder in self.biobank.withdrawn():
                self.roost("rm", "-r", "--purge", f"/{size}/night1/{folder}")
        self.await_deletions()
        self.stop()
        self.folder.rename(self.saved)
        lengths = {str(file.relative_to(self.saved)): file.stat().st_size for file in self.saved.rglob("*") if is_linked(file, self.saved)}
        self.record.write_text(json.dumps({"setting": asdict(self.setting), "lengths": lengths}))
        return {"prepared_seconds": round(time.monotonic() - start), "steps": steps, "saved_bytes": sum(lengths.values())}

    def await_deletions(self) -> None:
        """What is saved stays on the disk."""
        def used() -> int:
            return sum(os.lstat(file).st_blocks for file in self.folder.glob("r*w*/**/blocks/**/*") if file.exists())

        before = None
        while before != (before := used()):
            time.sleep(5)

    def rewind(self) -> None:
        """Large files are shared with the saved cluster, so what a night appended to them is cut off."""
        shutil.rmtree(self.folder, ignore_errors=True)
        lengths = json.loads(self.record.read_text())["lengths"]
        for name, length in lengths.items():
            if (self.saved / name).stat().st_size > length:
                os.truncate(self.saved / name, length)
        shutil.copytree(self.saved, self.folder, symlinks=True,
                        copy_function=lambda file, copy: (os.link if str(Path(file).relative_to(self.saved)) in lengths else shutil.copy2)(file, copy))

    def night(self, size: str, hits: str, death: bool = False) -> Result:
        """On nodes that have just started."""
        self.new_table(hits)
        self.rewind()
        self.start()
        self.biobank.put_table()
        command = self.biobank.scan(f"/{size}")
        result = self.with_death(command) if death else self.timed(*command)
        report = result.pop("report")
        result |= {"rows": self.biobank.count_rows(report["counters"]["variants"]), "reused_input_bytes": report.get("reused_input_bytes")}
        result |= self.check(size) | {"phases": self.phases(report["id"])}
        self.stop()
        shutil.rmtree(self.folder)
        return result

    def with_death(self, command: list[str]) -> Result:
        """The worker that has used the most CPU goes silent."""
        start, victim, in_time = time.monotonic(), 0, False
        with ThreadPoolExecutor() as pool:
            job = pool.submit(self.timed, *command)
            try:
                while not victim and not wait([job], timeout=0.5).done:
                    if self.tested_share() >= DEATH_AT:
                        victim, struck = max(self.workers, key=lambda worker: cpu_seconds(family(worker))), time.monotonic()
                        signal_family(victim, signal.SIGSTOP)
                        in_time = DEATH_AT <= self.tested_share() < 1
                result = job.result()
            finally:
                if victim:
                    signal_family(victim, signal.SIGKILL)
        if not in_time:
            raise SystemExit("The scan ended before its worker was stopped. Make it larger")
        return result | {"death_at": round(struck - start, 1)}

    def tested_share(self) -> float:
        jobs = map(json.loads, self.roost("job", "list", "--json").splitlines())
        return next((job["reduce_share"] for job in jobs if job["state"] == "running" and job["stage"] == job["stages"]), 0)

    def check(self, size: str) -> Result:
        """Bytes that have passed once are not checked again."""
        digest = self.biobank.digest()
        if digest not in self.checked:
            self.checked[digest] = {"digest": digest, "hits": self.biobank.count_hits(), "check": self.biobank.verify(self.variants(size), self.options.refits)}
        return self.checked[digest]


def is_linked(file: Path, cluster: Path) -> bool:
    """Blocks and kept runs. No node changes their live bytes."""
    return bool({"blocks", "kept"} & set(file.relative_to(cluster).parts)) and file.is_file() and file.stat().st_size >= LINKED_FROM_BYTES
