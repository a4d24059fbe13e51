"""Every check of bin/test, side by side where the machine allows. See docs/testing.md."""
import os
import shutil
import signal
import sys
from collections import Counter
from pathlib import Path

import junit
from pool import Cores, Pool, Step

LOGS = Path("build/checks").resolve()
SLOW_TESTS = Path("testing/checks/seconds.tsv")
MOST_SECONDS_A_STEP = 3600
CLASSES_A_JVM = 12

CORES_FOR_FAULTS = 10
CORES_FOR_ALL_CLIENTS = 16

FAULTS = ("kill-in-shuffle,partition-leader,one-way,pause,destroy-pair,old-folder,power-cut,fill-disk,flip-blocks,"
          "jump-clocks,full-uplinks,leader-without-workers,leader-without-clients,worker-without-workers,"
          "rack-without-racks,long-stall,map-without-holders,job-too-big")
# A run of their own, since a longer list would be shuffled into another order, with other seeds.
LATER_FAULTS = "slow-home,maintenance"

# How many cores one JVM of a module's tests gets, where that is not 1. Tests with timers need slack.
WEIGHTS = {"system-tests": 4, "hadoop": 3, "consensus": 2}


def script(name: str, line: str, cores: Cores, weight: float, needs: list[Step]) -> Step:
    return Step(name, lambda: ["bash", "-ec", line], cores, weight, needs)


def batches() -> list[junit.Batch]:
    """Slow classes have a JVM each, and come first, so that none is left to run alone at the end."""
    rows = [line.split("\t") for line in SLOW_TESTS.read_text().splitlines() if not line.startswith("#")]
    seconds = {name: int(time) for name, time in rows}
    found: list[junit.Batch] = []
    for module in junit.modules():
        classes = module.test_classes()
        quick = [name for name in classes if name not in seconds]
        jvms = len(quick) if module.name == "system-tests" else -(-len(quick) // CLASSES_A_JVM)
        groups = [[name] for name in classes if name in seconds] + [quick[i::jvms] for i in range(jvms)]
        found += [junit.Batch(module, group, LOGS / "reports" / group[0]) for group in groups]
    return sorted(found, key=lambda batch: -seconds.get(batch.classes[0], 0))


def test_step(batch: junit.Batch, cores: Cores, needs: list[Step]) -> Step:
    others = f" and {len(batch.classes) - 1} more" if len(batch.classes) > 1 else ""
    return Step(batch.classes[0] + others, batch.command, cores, WEIGHTS.get(batch.module.name, 1), needs,
                folder=batch.module.folder, faults=batch.faults)


def plan(tests: list[junit.Batch]) -> list[Step]:
    everywhere = Cores(sorted(os.sched_getaffinity(0)))
    side_by_side = os.geteuid() == 0 and len(everywhere.ids) >= CORES_FOR_FAULTS + CORES_FOR_ALL_CLIENTS
    apart = Cores(everywhere.ids[:CORES_FOR_FAULTS]) if side_by_side else everywhere
    shared = Cores(everywhere.ids[CORES_FOR_FAULTS:]) if side_by_side else everywhere
    whole = len(everywhere.ids)

    compiling = script("compile", "testing/checks/compile", everywhere, whole, [])
    building = script("build", "bin/build --no-compile && bin/faults --no-compile", apart, whole, [compiling])
    steps = [
        compiling,
        building,
        script("lint Java", "testing/checks/lint-java", shared, 3, [compiling]),
        script("install", "packaging/check", shared, 3, [compiling]),
        script("lint the rest", "testing/checks/lint-rest", shared, 1, [compiling]),
        *(test_step(batch, shared, [building if batch.module.name in ("system-tests", "hadoop") else compiling])
          for batch in tests),
    ]
    if os.geteuid() != 0:
        print("Skipping the fault runner, which needs root.")
        return steps
    faults = script("faults", f"bin/faults run --dir build/faults --faults {FAULTS}", apart, whole, [building])
    clients = script("faults with all clients",
                     "bin/faults run --dir build/all-clients --all-clients --faults kill,kill-leader",
                     shared, whole, [building])
    later = script("later faults", f"bin/faults run --dir build/later-faults --faults {LATER_FAULTS}",
                   apart, whole, [building])
    faults.follows = [] if side_by_side else steps
    clients.follows = steps
    later.follows = [faults]
    return [*steps, faults, later, clients]


def report(steps: list[Step], tests: list[junit.Batch], seconds: float) -> bool:
    by_class = sum((batch.seconds_by_class() for batch in tests), Counter[str]())
    (LOGS / "seconds.tsv").write_text("".join(f"{name}\t{time}\n" for name, time in by_class.most_common()))
    failed = [step for step in steps if step.state != "passed"]
    for step in failed:
        if step.state == "FAILED":
            print(f"\n=== {step.name} failed. Its log is {step.log(LOGS)}", *step.problems, sep="\n")
    unrun = sum(step.state == "not run" for step in failed)
    print(f"\n{len(steps) - len(failed)} of {len(steps)} steps passed in {seconds:.0f} s, and {unrun} did not run.")
    outcomes = sum((batch.outcomes() for batch in tests), Counter[str]())
    print(f"{outcomes['passed']} passed, {outcomes['failed']} failed, {outcomes['skipped']} skipped")
    return not failed


def main() -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for folder in (LOGS, "build/faults", "build/later-faults", "build/all-clients"):
        shutil.rmtree(folder, ignore_errors=True)
    LOGS.mkdir(parents=True)
    tests = batches()
    steps = plan(tests)
    pool = Pool(steps, LOGS, MOST_SECONDS_A_STEP)
    pool.run()
    return 0 if report(steps, tests, pool.clock()) else 1


if __name__ == "__main__":
    sys.exit(main())
