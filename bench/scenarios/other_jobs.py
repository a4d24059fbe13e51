"""Ten analysts who each keep one job running: word counts that use every worker, and scans of a small cohort."""

import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from itertools import count

from harness.cluster import Cluster, Result
from harness.shell import run
from scenarios.cohort import WARM_UP

ANALYSTS, PAUSE_SECONDS = 10, 5
WORDS, WORDS_PER_FILE, REDUCES = 5000, 1000, 20
TEXTS = "/bystander/texts"


class OtherJobs:
    """They run from its making until `stop`, and every output is checked."""

    def __init__(self, cluster: Cluster):
        self.cluster, self.folder = cluster, cluster.options.dir / "others"
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir()
        self.scan = "scan", f"--input={WARM_UP}/vcf", f"--pheno={WARM_UP}/pheno.tsv", "--no-reuse", *(cluster.folder / "warm-up.flags").read_text().split()
        self.word_count = "stream", f"--input={TEXTS}", f"--maps={cluster.workers}", f"--reduces={REDUCES}", "--mapper=cat", "--reducer=uniq -c"
        self.expected = {self.scan: self.verified_rows(), self.word_count: self.store_texts()}
        cluster.roost("share", WARM_UP, "--read=@everyone")
        self.ended: list[tuple[str, float, float]] = []
        self.stopping = threading.Event()
        self.analysts = [threading.Thread(target=self.repeat, args=(f"colleague{number}", command), daemon=True)
                         for number, command in enumerate([self.scan, self.word_count] * (ANALYSTS // 2))]
        for analyst in self.analysts:
            analyst.start()

    def verified_rows(self) -> list[list[str]]:
        self.cluster.roost("get", "/warmed", self.folder / "rows")
        run(self.cluster.options.generator, "verify", self.cluster.options.dir / "warm-up", self.folder / "rows", "--rows=100")
        return fields(self.cluster.roost("cat", "/warmed"))

    def store_texts(self) -> list[list[str]]:
        draw, counts, texts = random.Random(self.cluster.options.seed), Counter[str](), self.folder / "texts"
        texts.mkdir()
        for number in range(self.cluster.workers):
            words = [f"word{int(WORDS ** draw.random())}" for _ in range(WORDS_PER_FILE)]
            (texts / str(number)).write_text("".join(f"{word}\n" for word in words))
            counts.update(words)
        self.cluster.attempt(*self.cluster.purge, TEXTS)
        self.cluster.roost("put", texts, TEXTS)
        return sorted([str(times), word] for word, times in counts.items())

    def repeat(self, analyst: str, command: tuple[str, ...]) -> None:
        env = dict(os.environ, ROOST_CONF=str(self.cluster.analyst(analyst)))

        def roost(*args: str) -> subprocess.CompletedProcess[str]:
            return subprocess.run([self.cluster.options.roost, *args], env=env, capture_output=True, text=True)

        for number in count():
            output, start = f"/bystander/{analyst}/{time.time_ns()}-{number}", time.time()
            done = roost(*command, f"--output={output}")
            took = time.time() - start
            if not done.returncode:
                done = roost("cat", output)
            if done.returncode:
                print(f"The job for {output} failed: {done.stderr[-500:]}", file=sys.stderr)
            self.ended.append(("failed" if done.returncode else command[0] if fields(done.stdout) == self.expected[command] else "wrong", start, took))
            if self.stopping.wait(PAUSE_SECONDS):
                return

    def figures(self, start: float, end: float) -> Result:
        """The seconds of those that ended between these times of day, by their outcome."""
        seconds: dict[str, list[int]] = {}
        for outcome, began, took in self.ended:
            if start <= began + took <= end:
                seconds.setdefault(outcome, []).append(round(took))
        return seconds

    def stop(self) -> bool:
        """Waits for the last jobs, and returns whether all succeeded and were right."""
        self.stopping.set()
        for analyst in self.analysts:
            analyst.join()
        return {outcome for outcome, _, _ in self.ended} == {"scan", "stream"}


def fields(text: str) -> list[list[str]]:
    return sorted(map(str.split, text.splitlines()))
