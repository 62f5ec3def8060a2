"""The site that runs an import loses its links and then its power. After the restart, its node commits fields over later DELs.

--control kills only the import's command.
"""

import contextlib
import json
import subprocess
import time

from release_deployment import NEW_RELEASE, ErrorReply, format_topology, print_step, run_reproduction, wait_until

HASH_KEYS = [f"carts/user-{index}" for index in range(40)]
FIELD_COUNT = 500
MAX_ATTEMPT_COUNT = 4


def read_field_counts(deployment, token):
    field_counts, _ = deployment.run_redis("s2/0", token, *[("HLEN", key) for key in HASH_KEYS])
    if any(isinstance(count, ErrorReply) for count in field_counts):
        raise RuntimeError(f"HLEN failed: {field_counts}")
    return field_counts


def wait_for_blocked_write(deployment):
    """Returns 0.25 s after s1/0 has applied the link rules, which is before its failure timeout aborts the undecided writes."""
    with deployment.connect_redis("s1/0") as connection, contextlib.suppress(TimeoutError):
        connection.run_command("SESSION", "RESET")
        connection.run_command("SET", "carts/probe", "value")
        connection.socket.settimeout(0.25)
        deployment.drop_links([("s1/0", "s2/0"), ("s1/0", "s3/0")])
        while connection.run_command("SET", "carts/probe", "value") == "OK":
            pass


def run_attempt(deployment, arguments):
    time.sleep(3)
    path = deployment.root / "items.jsonl"
    path.write_text("".join(json.dumps({"key": f"{key}/field-{index}", "value": "imported"}) + "\n"
                            for index in range(FIELD_COUNT) for key in HASH_KEYS))
    importer = subprocess.Popen(["bin/causalkv", "import", path, "--max-rate", "2000", "--seed", deployment.format_seeds(["s1/0"])],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    deployment.children.append(importer)
    if not wait_until(lambda: all(read_field_counts(deployment, None)), 30):
        raise RuntimeError("the import has not written to every hash after 30 s")
    time.sleep(2)
    if not arguments.control:
        wait_for_blocked_write(deployment)
        deployment.kill_nodes("s1/0")
    importer.kill()
    time.sleep(4)
    replies, token = deployment.run_redis("s2/0", None, ("DEL", *HASH_KEYS))
    print_step(f"DEL: {replies}; fields after it: {sum(read_field_counts(deployment, token))}")
    if replies != [len(HASH_KEYS)]:
        raise RuntimeError("expected a successful DEL")
    if not arguments.control:
        deployment.drop_links([])
        deployment.start_nodes("s1/0")
        deployment.wait_until_ready("s1/0")
    time.sleep(4)
    print_step(f"fields before the import resumes: {sum(read_field_counts(deployment, token))}")
    deployment.run_command("import", path)
    field_counts = read_field_counts(deployment, token)
    print_step(f"HLEN in the deleting session after the import has finished, expected all 0: {field_counts}")
    return any(field_counts)


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(3), ["s1", "s2", "s3"])
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    return any(run_attempt(deployment, arguments) for _ in range(MAX_ATTEMPT_COUNT))


run_reproduction(detect_violation)
