"""The nightly scan: first and later nights, clean and with deaths."""

import time

from harness.cluster import Cluster, Result
from harness.jobs import Death, disk_seconds, summary, time_job
from harness.shell import wait_until
from scenarios.cohort import INPUT, Cohort

LAST_MAPS = 0.9


def load(cluster: Cluster) -> list[Result]:
    """erase the cluster, and generate and load a cohort, each machine its part"""
    cohort = Cohort(cluster)
    loaded = cohort.load()
    # Now, since capped disks take minutes over many small files.
    cohort.deliver_next()
    return [loaded]


def first(cluster: Cluster) -> list[Result]:
    """a first night"""
    cohort = prepare(cluster)
    return checked(cohort, scan(cohort, "first night"))


def nights(cluster: Cluster) -> list[Result]:
    """a first night, and at once a later one with 2% new, 1% withdrawn and a new phenotype"""
    cohort = prepare(cluster, deliver=True)
    return checked(cohort, scan(cohort, "first night"), next_night(cohort, "later night"))


def later(cluster: Cluster) -> list[Result]:
    """one more night, on whatever the workers have kept"""
    cohort = Cohort(cluster)
    cluster.start()
    cohort.warm_up()
    cohort.deliver_next()
    return checked(cohort, next_night(cohort, "further night"))


def death(cluster: Cluster) -> list[Result]:
    """a first night on which workers die silently as the last maps run, with repair 5 s later"""
    cohort = prepare(cluster, repair_delay(cluster))
    return checked(cohort, scan(cohort, "first night, death at the end", Death(cluster.options.deaths, LAST_MAPS)))


def early_death(cluster: Cluster) -> list[Result]:
    """the same with deaths at the start, so that repair runs beside the whole scan"""
    cohort = prepare(cluster, repair_delay(cluster))
    return checked(cohort, scan(cohort, "first night, death at the start", Death(cluster.options.deaths, 0)))


def later_death(cluster: Cluster) -> list[Result]:
    """a first night, and a later one at whose start workers die silently, with repair 5 s later"""
    cohort = prepare(cluster, repair_delay(cluster), deliver=True)
    return checked(cohort, scan(cohort, "first night"), next_night(cohort, "later night, death at the start", Death(cluster.options.deaths, 0)))


def repair(cluster: Cluster) -> list[Result]:
    """workers of an idle cluster die silently; the time until every block has three copies again"""
    cluster.stop()
    cluster.start(repair_delay(cluster))
    result: Result = {}
    with cluster.watching() as counts:
        start = time.monotonic()
        cluster.silence(cluster.options.deaths)
        if cluster.is_driver:
            wait_until(lambda: cluster.attempt("fsck").returncode != 0, "the death to be noticed")
            wait_until(lambda: cluster.attempt("fsck").returncode == 0, "repair", cluster.options.limit)
            result["seconds"] = round(time.monotonic() - start, 1)
    return [result | summary(counts)]


def repair_delay(cluster: Cluster) -> str:
    return f"--repair-delay={cluster.options.repair_delay}"


def prepare(cluster: Cluster, *meta_flags: str, deliver: bool = False) -> Cohort:
    cohort = Cohort(cluster)
    cluster.forget_kept_input()
    cluster.team.gather()
    cluster.start(*meta_flags)
    if deliver:
        cohort.deliver_next()
    cohort.warm_up()
    return cohort


def next_night(cohort: Cohort, name: str, deaths: Death | None = None) -> Result:
    return cohort.advance() | scan(cohort, name, deaths)


def scan(cohort: Cohort, name: str, deaths: Death | None = None) -> Result:
    cluster, night = cohort.cluster, cohort.night()
    output = f"/out/{time.time_ns()}"
    size = cohort.size(INPUT) if cluster.is_driver else {"input_bytes": 0}
    result = {"run": name, "night": night, "output": output, "one_read_seconds": disk_seconds(cluster, size["input_bytes"])} | size
    return result | time_job(cluster, cohort.scan(night, output), deaths) | {"kept_bytes": cluster.kept_bytes()}


def checked(cohort: Cohort, *scans: Result) -> list[Result]:
    for each in scans:
        output = each.pop("output")
        if cohort.cluster.is_driver:
            each |= {"right": False} if "failure" in each else cohort.check(each["night"], output)
    return list(scans)


SCENARIOS = [load, first, nights, later, death, early_death, later_death, repair]
