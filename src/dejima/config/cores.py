"""How many cores this process may use, and how many of them are idle."""

import os
from contextlib import suppress
from pathlib import Path
from time import monotonic

CGROUP_ROOT = Path("/sys/fs/cgroup")
OWN_CGROUP_FILE = Path("/proc/self/cgroup")


def count_usable_cores() -> int:
    """Return the size of the affinity mask, or a lower CPU quota of this cgroup (v2) or of an ancestor."""
    core_counts = [len(os.sched_getaffinity(0))]
    path = Path(OWN_CGROUP_FILE.read_text().rpartition("0::/")[2].strip())
    for directory in (path, *path.parents):
        with suppress(OSError, ValueError):  # The file is missing, or its quota is "max".
            quota, period = (CGROUP_ROOT / directory / "cpu.max").read_text().split()
            core_counts.append(int(quota) // int(period))
    return max(1, min(core_counts))


class IdleCoreMeter:
    def __init__(self) -> None:
        self._previous: tuple[float, float] | None = None

    def measure_idle_cores(self) -> float:
        """Return the average over the affinity mask since the previous call, or 0 at the first."""
        import psutil  # It takes 1 MB, which an idle peer does without.

        core_times, now = psutil.cpu_times(percpu=True), monotonic()
        cores = [core_times[index] for index in os.sched_getaffinity(0) if index < len(core_times)]
        previous, self._previous = self._previous, (now, sum(each.idle + each.iowait for each in cores))
        return 0.0 if previous is None else (self._previous[1] - previous[1]) / (now - previous[0])
