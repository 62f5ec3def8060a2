"""A client has a key in its cache. Its machine is suspended for 20 s, in which the value expires. A new session then reads it.

SIGSTOP and libfaketime emulate the suspension. With --control the process is stopped as long, but its clocks run.
"""

import glob
import signal
import time

from process_cluster import HarnessError, list_independent_sites, print_step, run_reproduction
from session_driver import open_driver

SUSPENSION_SECONDS = 20
TIME_TO_LIVE_SECONDS = 10


def detect_violation(cluster, arguments):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise HarnessError("libfaketime is not installed")
    offset_file = cluster.root / "clock-offset"
    offset_file.write_text("+0\n")
    environment = dict(LD_PRELOAD=libraries[0], FAKETIME_TIMESTAMP_FILE=str(offset_file), FAKETIME_NO_CACHE="1",
                       FAKETIME_DONT_FAKE_MONOTONIC="0", FAKETIME_FORCE_MONOTONIC_FIX="0")
    site = next(site for site in cluster.sites if site not in cluster.replica_sites["listings@s1"])
    with open_driver(cluster, environment) as driver:
        driver.require_operation(site, None, "get", "listings@s1/other|")
        cluster.require_redis("s1", "", "SET", "listings@s1/login", "valid", "EX", TIME_TO_LIVE_SECONDS)
        expiry_time = time.monotonic() + TIME_TO_LIVE_SECONDS
        while time.monotonic() < expiry_time - 3:
            driver.require_operation(site, None, "get", "listings@s1/login|")
            time.sleep(0.01)
        driver.process.send_signal(signal.SIGSTOP)
        stop_time = time.monotonic()
        time.sleep(SUSPENSION_SECONDS - 1)
        _, token = cluster.require_redis("s1", "", "GET", "listings@s1/login")
        if not arguments.control:
            offset_file.write_text(f"-{SUSPENSION_SECONDS}\n")
        time.sleep(stop_time + SUSPENSION_SECONDS + 0.01 - time.monotonic())
        driver.process.stdin.write(f"{site} - get listings@s1/login|\n")
        driver.process.send_signal(signal.SIGCONT)
        value = driver.process.stdout.readline().split()[-1]
        print_step(f"{time.monotonic() - expiry_time:.1f} s after the expiry a new session reads {value!r}")
        print_step(f"a session that has seen the expiry reads {driver.run_operation(site, token, 'get', 'listings@s1/login|')[0]!r}")
    return value == "valid"


run_reproduction(detect_violation, list_independent_sites(4))
