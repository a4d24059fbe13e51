"""A slice of the real night: three sizes of one cohort on a local cluster, saved as it is before their second night."""

import argparse
import json
import os
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait

from harness.cluster import Result
from harness.images import Image
from harness.pinned import Pinned, core_ticks, core_use, cpu_seconds
from harness.profiles import profiling
from harness.shell import family, signal_family
from scenarios.biobank import ROWS, SHAPES, TABLE, Biobank, Setting
from scenarios.phenome import DEATH_AT

WARM_UP = "warm-up"
SIZES = {"small": 0.2, "large": 1.0}
"""Each has some of the next one's variants. They share the table and the model."""
SHARES = {WARM_UP: 0.1} | SIZES
FEWEST_TESTED = 200
WARMING_PHENOTYPES = 100
NO_DELETING = 86_400


class Slice(Pinned):
    """One version. All versions share the loaded bytes and the model, and each has decoded the genotypes for itself."""

    def __init__(self, options: argparse.Namespace, setting: Setting, version: str):
        super().__init__(options)
        self.setting = setting
        self.biobank = Biobank(self, setting, self.variants(WARM_UP))
        self.loaded, self.decoded = Image(options.dir / "loaded"), Image(options.dir / version)
        self.verdicts = options.dir / "verdicts"

    def variants(self, size: str) -> int:
        return self.setting.variants(SHARES[size] * self.setting.rows)

    def load(self) -> Result:
        """Unless that is done. Returns what its steps took."""
        if self.loaded.exists():
            return {}
        if self.setting.model and self.variants(WARM_UP) * SHAPES[self.setting.slice][1] < FEWEST_TESTED:
            raise SystemExit("The smallest size has too few variants for a model. Give more --rows")
        start, steps = time.monotonic(), {}
        self.erase()
        self.start(NO_DELETING)
        with ThreadPoolExecutor(2 * len(SHARES)) as pool:
            first = pool.submit(self.put_genotypes, WARM_UP, 1)
            self.biobank.write_table()
            self.biobank.put_table()
            first.result()
            # The fit leaves most cores idle.
            fit = pool.submit(self.timed, *self.biobank.fit(f"/{WARM_UP}")) if self.setting.model else None
            steps["table"] = round(time.monotonic() - start)
            rest = [pool.submit(self.put_genotypes, size, night) for night, sizes in ((1, SIZES), (2, SHARES)) for size in sizes]
            self.biobank.write_table("--night=2", "--hits=crowded")
            for put in rest:
                put.result()
            steps["genotypes"] = round(time.monotonic() - start) - steps["table"]
            steps |= {"fit": fit.result()["seconds"]} if fit else {}
        self.stop()
        for kept in self.folder.glob("r*w*/**/kept"):
            shutil.rmtree(kept)
        self.loaded.save(self.folder)
        return {"loaded_seconds": round(time.monotonic() - start), "steps": steps}

    def put_genotypes(self, size: str, night: int) -> None:
        self.biobank.generate(self.options.dir / f"genotypes/{size}-{night}", self.variants(size), f"--night={night}", "--part=1/1",
                              f"--put=/{size}/night1" if night == 1 else f"--put=/coming/{size}")

    def decode(self) -> Result:
        """Unless that is done: the first night, and then the day's changes."""
        if self.decoded.exists():
            return {}
        start = time.monotonic()
        self.erase()
        self.loaded.restore(self.folder)
        self.start(NO_DELETING)
        if self.options.release and self.options.roost != self.options.release:
            self.roost("upgrade", "finish")
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda size: self.roost(*self.biobank.first_scan(f"/{size}")), SHARES))
            withdrawn = [f"/{size}/night1/vcf/{folder}" for size in SHARES for folder in self.biobank.withdrawn()]
            list(pool.map(lambda path: self.roost("rm", "-r", "--purge", path), ["/first", *withdrawn]))
        for size in SHARES:
            self.roost("mv", f"/coming/{size}", f"/{size}/night2")
        self.stop()
        self.decoded.save(self.folder, self.loaded)
        return {"decoded_seconds": round(time.monotonic() - start), "free_bytes": shutil.disk_usage(self.options.dir).free}

    def erase(self) -> None:
        self.stop()
        shutil.rmtree(self.folder, ignore_errors=True)

    def turn(self, sizes: list[str], hits: str, death: bool = False) -> Iterator[Result]:
        """New nodes, a night of a few phenotypes that compiles their code, and then each size on those same runners."""
        if self.biobank.hits() != hits:
            self.biobank.write_table("--night=2", f"--hits={hits}")
        self.erase()
        self.decoded.restore(self.folder)
        self.start()
        warming = self.night(WARM_UP, self.biobank.some(WARMING_PHENOTYPES))
        yield {name: warming[name] for name in ("size", "seconds", "cpu_seconds")}
        nights = [self.night(size, self.biobank.names, death) for size in sizes]
        for night in nights:
            self.roost("mv", f"/done-{night['size']}", ROWS)
            yield night | self.check(night["size"]) | {"rows": self.biobank.count_rows(night["variants"])}
            self.roost("rm", "-r", ROWS)
        self.erase()

    def night(self, size: str, phenotypes: list[str], death: bool = False) -> Result:
        self.roost("rm", "--purge", TABLE)
        self.biobank.change_tables_bytes()
        self.biobank.put_table()
        os.sync()
        command, runners = self.biobank.scan(f"/{size}", phenotypes), self.runners()
        with profiling(runners, self.options.profiler if size == "large" else None, self.options.dir) as profile:
            result = self.with_death(command) if death else self.timed(*command)
        report, ticks = result.pop("report"), result.pop("ticks")
        phases = {name: phase | {"use": core_use(ticks, phase["from"], phase["ninety"])} for name, phase in self.phases(report["id"]).items()}
        self.roost("mv", ROWS, f"/done-{size}")
        result |= {name: report.get(name) for name in ("reused_input_bytes", "row_paths", "dearest_row_seconds")}
        return {"size": size, "variants": report["counters"]["variants"], "new_runners": len(set(self.runners()) - set(runners))} | result | profile | {"phases": phases}

    def timed(self, *command: str) -> Result:
        before, free, ticks = self.clocks(), [], []
        with ThreadPoolExecutor() as pool:
            job = pool.submit(lambda: (self.roost(*command, "--json"), self.clocks()))
            while not free or not wait([job], timeout=0.5).done:
                free.append(shutil.disk_usage(self.folder).free)
                ticks.append((time.monotonic() - before["seconds"], core_ticks()))
        report, after = job.result()
        return {name: round(now - before[name], 1) for name, now in after.items()} | {"more_disk_bytes": free[0] - min(free), "report": json.loads(report), "ticks": ticks}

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
        """Bytes that have been judged once are not checked again."""
        digest = self.biobank.digest()
        if not self.options.refits:
            return {"digest": digest}
        verdict = self.verdicts / digest
        if not verdict.exists():
            start = time.monotonic()
            with ThreadPoolExecutor() as pool:
                hits = pool.submit(self.biobank.count_hits)
                try:
                    found = {"right": True, "check": self.biobank.verify(self.variants(size), self.options.refits)}
                except SystemExit as failure:
                    found = {"right": False, "check": str(failure)}
            self.verdicts.mkdir(exist_ok=True)
            verdict.write_text(json.dumps(found | {"digest": digest, "hits": hits.result(), "check_seconds": round(time.monotonic() - start)}))
        return json.loads(verdict.read_text())
