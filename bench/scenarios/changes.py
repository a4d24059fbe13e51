"""What a scan's planning and maps cost as the files grow many, by what has changed since the last one."""

import json
import os
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from harness.cluster import Cluster, Result
from harness.local import Local
from harness.shell import wait_until
from harness.timeline import read_marks
from scenarios.overhead import fresh

LONGER_THAN_A_SWEEP_SECONDS = 75


def changes(cluster: Cluster) -> Iterator[Result]:
    """erase the local cluster, and time nights of the `full` shape with nothing, little and 3% changed, a follow-up and a new leader"""
    nights = load_two_nights(cluster)
    yield nights.step("first night", "first")
    yield from (nights.step("nothing new", f"same{run}", like="first") for run in range(3))
    chromosome, position = cluster.roost("cat", "/out/first").splitlines()[100].split("\t")[:2]
    region = f"--region={chromosome}:{position}-{int(position) + 30_000}"
    yield from (nights.step("follow-up", f"region{run}", region) for run in range(3))
    folder = json.loads(cluster.roost("ls", "/g/vcf", "--json").splitlines()[-1])["path"]
    cluster.roost("mv", folder, folder + "x")
    yield nights.step("one folder renamed", "renamed")
    cluster.roost("mv", folder + "x", folder)
    cluster.roost("mv", "/arrivals/vcf", "/g/vcf/night2")
    nights.withdraw()
    yield nights.step("2% new and 1% withdrawn", "later")
    yield nights.step("no reuse, and a new leader", "fresh", "--no-reuse", like="later", meanwhile=nights.lose_leader)


def withdrawal(cluster: Cluster) -> Iterator[Result]:
    """erase the local cluster, scan, purge 1% of the files, and count the kept bytes that each worker then rewrites"""
    nights = load_two_nights(cluster)
    nights.step("first night", "first")
    nights.watch_kept_files()
    before = nights.kept_files()
    nights.withdraw()
    written = {path: size for path, size in nights.watch_kept_files().items() if path not in before}
    kept, rewritten = Counter(), Counter()
    for files, by_worker in (before, kept), (written, rewritten):
        for path, size in files.items():
            by_worker[path.parents[2]] += size
    yield {"run": "1% withdrawn", "kept_bytes": kept.total(), "rewritten_bytes": rewritten.total(),
           "most_passes": round(max(rewritten[worker] / kept[worker] for worker in kept), 2)}
    nights.step("after the sweep", "swept")
    yield nights.step("no reuse", "fresh", "--no-reuse", like="swept")


def load_two_nights(cluster: Cluster) -> "Nights":
    if not isinstance(cluster, Local):
        raise SystemExit("This scenario runs on one machine")
    scratch = fresh(cluster)
    generate = "--shape=full", "--seed", cluster.options.seed, *cluster.options.cohort_flags
    cluster.roost("generate", scratch / "1", *generate, "--put=/g")
    cluster.roost("generate", scratch / "2", *generate, "--night=2", "--put=/arrivals")
    return Nights(cluster, (scratch / "2/withdrawn.txt").read_text().split())


class Nights:
    def __init__(self, cluster: Local, withdrawn: list[str]):
        self.cluster = cluster
        self.withdrawn = withdrawn
        self.submitted = self.lost_at = 0.0
        self.nodes = cluster.nodes("meta") + cluster.nodes("worker")
        self.token = cluster.roost("token").strip()

    def step(self, name: str, output: str, *flags: str, like: str | None = None, meanwhile: Callable[[str], None] | None = None) -> Result:
        before, read = self.cpu_seconds(), self.read_bytes()
        if not any(flag.startswith("--region") for flag in flags):
            flags += tuple(self.cluster.options.job_flags)
        job = json.loads(self.cluster.roost("scan", "--input=/g/vcf", "--pheno=/arrivals/pheno2.tsv", "--pheno-name=PHENO1", "--covar-name=COV1,COV2",
                                            f"--output=/out/{output}", "--detach", "--json", *flags))["id"]
        self.submitted = time.monotonic()
        if meanwhile:
            meanwhile(job)
        report = json.loads(self.cluster.roost("job", "wait", job, "--json"))
        after, read = self.cpu_seconds(), self.read_bytes() - read
        marks = self.marks(job)
        starts = [mark for mark in marks if mark.get("kind", "STARTED") == "STARTED"]
        result: Result = {"run": name} | {key: report[key] for key in ("seconds", "plan_seconds", "maps", "reused_input_bytes")}
        result["first_reduce_seconds"] = min(int(mark.get("millis", 0)) for mark in starts if mark.get("phase") == "REDUCE") / 1000
        result["last_map_seconds"] = max((int(mark.get("millis", 0)) for mark in marks if mark.get("phase") == "MAP"), default=0) / 1000
        result["workers_read_bytes"] = read
        result["cpu_seconds"] = {role: round(sum(used - before.get(key, 0) for key, used in after.items() if key[0] == role), 1)
                                 for role in ("leader", "meta", "worker", "runner")}
        if meanwhile:
            first = starts[0]["scheduler"]
            later = [int(mark["millis"]) / 1000 for mark in starts if mark["scheduler"] != first]
            result["new_leader_goes_on_seconds"] = round(min(later) - self.lost_at, 2) if later else None
        if like:
            result["right"] = self.cluster.roost("cat", f"/out/{output}") == self.cluster.roost("cat", f"/out/{like}")
        return result

    def withdraw(self) -> None:
        for path in self.withdrawn:
            self.cluster.roost(*self.cluster.purge, f"/g/vcf/{Path(path).name}")

    def kept_files(self) -> dict[Path, int]:
        sizes = {}
        for path in self.cluster.options.dir.glob("roost/*/kept/*/*"):
            with suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size
        return sizes

    def watch_kept_files(self) -> dict[Path, int]:
        """All that appear until none has for a long time."""
        seen: dict[Path, int] = {}
        quiet_from = time.monotonic()
        while time.monotonic() - quiet_from < LONGER_THAN_A_SWEEP_SECONDS:
            files = self.kept_files()
            if files.keys() - seen.keys():
                quiet_from = time.monotonic()
            seen |= files
            time.sleep(0.2)
        return seen

    def lose_leader(self, job: str) -> None:
        """When half of the maps are done."""
        leader = next(node for node in self.nodes if node["leader"])
        wait_until(lambda: json.loads(self.cluster.roost("job", "status", job, "--json"))["map_share"] >= 0.5, "half of the maps")
        os.kill(leader["pid"], signal.SIGKILL)
        self.lost_at = time.monotonic() - self.submitted

    def leader(self) -> Result:
        return next(node for node in self.cluster.nodes("meta") if node["leader"])

    def marks(self, job: str) -> list[Result]:
        """The last ones are logged after the job's end."""
        self.await_quiet()
        return read_marks(self.leader()["address"], self.token, job)

    def cpu_seconds(self) -> dict[tuple[str, int], float]:
        """By role and process. The first leader counts among the metadata nodes too."""
        roles = {node["pid"]: node["role"] for node in self.nodes}
        seconds = {}
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with suppress(OSError):
                pid, fields = int(stat.parent.name), stat.read_text().rsplit(")", 1)[1].split()
                if pid in roles or int(fields[1]) in roles:
                    seconds[roles.get(pid, "runner"), pid] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return seconds | {("leader", node["pid"]): seconds["meta", node["pid"]] for node in self.nodes if node["leader"] and ("meta", node["pid"]) in seconds}

    def read_bytes(self) -> int:
        """From the disks, as the kernel counts it."""
        workers = [Path(f"/proc/{node['pid']}/io").read_text() for node in self.nodes if node["role"] == "worker"]
        return sum(int(counts.split("read_bytes:")[1].split()[0]) for counts in workers)

    def await_quiet(self) -> None:
        """Until the cluster is nearly idle, or for 20 s."""
        for _ in range(20):
            before = sum(self.cpu_seconds().values())
            time.sleep(1)
            if sum(self.cpu_seconds().values()) - before < 1.5:
                return


SCENARIOS = [changes, withdrawal]
