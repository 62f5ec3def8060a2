"""B2: a --token-file that is a symbolic link to a file that does not exist yet is replaced, and its target gets no token.

A command that names the target then misses the session's write. With --control the target exists, and is empty.
"""

import time

from process_cluster import list_independent_sites, print_step, run_cli, run_reproduction


def detect_violation(cluster, arguments):
    key = "listings@s1/item"
    token_file, token_link = cluster.root / "shared.token", cluster.root / "link.token"
    token_link.symlink_to(token_file)
    if arguments.control:
        token_file.touch()
    cluster.require_redis("s1", "", "SET", key, "old")
    time.sleep(2)
    cluster.isolate_sites("s3")
    time.sleep(4)
    run_cli("put", "--directory", cluster.directory, "--site", "s1", "--token-file", token_link, key, "new")
    cluster.kill_nodes("s1", "s2")
    output = run_cli("get", "--seed", f"127.0.0.1:{cluster.get_node('s3')['port']}", "--token-file", token_file, key, check=False)
    lines = [line for line in output.splitlines() if "MacAddressUtil" not in line]
    print_step(f"is_symlink={token_link.is_symlink()}; after the write of 'new', the session reads {lines}")
    return "old" in lines


run_reproduction(detect_violation, list_independent_sites(3))
