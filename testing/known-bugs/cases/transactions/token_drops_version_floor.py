"""A token drops the version floor, so a failed put replaces the later transaction of its session. No fault is injected.

With --control the session is not exported and imported between that write and the compare-and-set.
"""

from java_driver import run_driver
from process_cluster import list_independent_sites, run_reproduction

TOPOLOGY = list_independent_sites(4) + "round_trip_ms: {s1: {s2: 30, s3: 30, s4: 250}, s2: {s3: 30, s4: 250}, s3: {s4: 250}}\n"

run_reproduction(lambda cluster, arguments: run_driver(cluster, "DroppedFloor", dict(control=arguments.control)), TOPOLOGY)
