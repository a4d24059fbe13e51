"""What may befall a timed job."""

from collections.abc import Callable
from dataclasses import dataclass

from harness.cluster import Cluster

AT_THE_START, AT_THE_LAST_MAPS, LATE_IN_THE_REDUCES = 0, 0.9, 1.8
SLOW_SHARE = 0.2


@dataclass
class Fault:
    strike: Callable[[Cluster], None]
    """Every machine calls it."""
    progress: float
    """How far the job is by then: 0 to 1 through its maps, and 1 to 2 through its reduces."""


def one_dies(cluster: Cluster) -> None:
    cluster.silence([-1])


def one_in_another_rack_dies(cluster: Cluster) -> None:
    """No group spans three racks, so none is lost even if two earlier deaths are not yet repaired."""
    cluster.silence([cluster.machines // 2])


def busiest_dies(cluster: Cluster) -> None:
    cluster.silence([cluster.team.announce(cluster.busiest_machine())])


def two_die(cluster: Cluster) -> None:
    """They are in different racks."""
    cluster.silence([0, -1])


def rack_dies(cluster: Cluster) -> None:
    cluster.silence(list(range(cluster.machines // cluster.racks)))


def leader_dies(cluster: Cluster) -> None:
    cluster.silence_meta(cluster.team.announce(cluster.is_driver and cluster.leader()["name"]))


def one_starves(cluster: Cluster) -> None:
    cluster.starve(cluster.machines * 2 // 3)


def one_slows(cluster: Cluster) -> None:
    cluster.slow(-1, SLOW_SHARE)
