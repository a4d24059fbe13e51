"""The real night on many machines, each with a part of a real worker's variants."""

import time
from collections.abc import Callable, Iterator

from harness.cluster import Cluster, Result
from harness.faults import LATE_IN_THE_REDUCES, Fault, busiest_dies
from harness.jobs import time_job
from scenarios.biobank import ROWS, TABLE, Biobank, Setting
from scenarios.nights import REPAIR_DELAY

INPUT = "/biobank"
MODEL_ROWS, REFITS = 6_000_000, 8


def real_load(cluster: Cluster) -> Iterator[Result]:
    """erase the cluster, load the real night's cohort, decode it, fit a model, and deliver the next night's samples and table"""
    cluster.erase()
    cluster.start()
    biobank = biobank_of(cluster)
    yield load(cluster, biobank, 1)
    yield {"run": "first night"} | timed(cluster, lambda: biobank.first_scan(INPUT))
    yield {"run": "fit"} | timed(cluster, lambda: biobank.fit(INPUT))
    if cluster.is_driver:
        for path in "/first", TABLE:
            cluster.roost(*cluster.purge, path)
    yield load(cluster, biobank, 2)
    if cluster.is_driver:
        for folder in biobank.withdrawn():
            cluster.roost(*cluster.purge, f"{INPUT}/night1/vcf/{folder}")


def real_night(cluster: Cluster) -> Iterator[Result]:
    """the later night of all phenotypes, with its model, on nodes that have just started"""
    return night(cluster, "real night", None)


def real_death(cluster: Cluster) -> Iterator[Result]:
    """the same, while the busiest machine goes silent at 80% of the tests"""
    return night(cluster, "real night, a death at 80%", Fault(busiest_dies, LATE_IN_THE_REDUCES))


def biobank_of(cluster: Cluster) -> Biobank:
    options = cluster.options
    setting = Setting(options.real_slice, options.real_samples, options.real_phenotypes, options.real_rows * cluster.workers, True, options.seed, not options.real_plain)
    return Biobank(cluster, setting, setting.variants(min(MODEL_ROWS, setting.rows)))


def load(cluster: Cluster, biobank: Biobank, night: int) -> Result:
    start, setting = time.monotonic(), biobank.setting
    if cluster.part:
        biobank.generate(cluster.options.dir / "genotypes", setting.variants(setting.rows), f"--night={night}", f"--part={cluster.part}",
                         f"--put={INPUT}/night{night}", *["--here"] * (len(cluster.team.hosts) > 1))
    if cluster.is_driver:
        biobank.write_table(f"--night={night}")
        biobank.put_table()
    cluster.team.gather()
    return {"run": f"load of night {night}", "seconds": round(time.monotonic() - start, 1)}


def timed(cluster: Cluster, command: Callable[[], list[str]], fault: Fault | None = None) -> Result:
    """Only the driver makes the command."""
    result = time_job(cluster, list(command()) if cluster.is_driver else [], fault)
    if counters := result.get("report", {}).pop("counters", None):
        result["variants"] = counters.get("variants")
    return result | ({"right": False} if "failure" in result else {})


def night(cluster: Cluster, name: str, fault: Fault | None) -> Iterator[Result]:
    """Bytes that have passed once are not checked again, and all nights must have them."""
    cluster.stop()
    cluster.team.gather()
    cluster.start(REPAIR_DELAY)
    biobank, passed = biobank_of(cluster), cluster.folder / "digest"
    if cluster.is_driver:
        cluster.attempt(*cluster.purge, ROWS)
    result = {"run": name} | timed(cluster, lambda: biobank.scan(INPUT, biobank.names), fault)
    if cluster.is_driver and "failure" not in result:
        result |= {"rows": biobank.count_rows(result["variants"]), "digest": biobank.digest()}
    yield result
    if "digest" in result:
        if not passed.exists():
            yield {"run": "check", "hits": biobank.count_hits(), "check": biobank.verify(biobank.setting.variants(biobank.setting.rows), REFITS)}
            passed.write_text(result["digest"])
        yield {"run": "same bytes", "right": passed.read_text() == result["digest"]}


SCENARIOS = [real_load, real_night, real_death]
