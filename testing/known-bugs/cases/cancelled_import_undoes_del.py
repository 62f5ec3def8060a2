"""On a healthy cluster, 'imports cancel' makes a running import write fields into hashes that were deleted after it began.

--control lets the import finish without the cancellation.
"""

import json
import time

from release_deployment import NEW_RELEASE, ErrorReply, describe_result, format_topology, print_step, run_reproduction, wait_until

HASH_KEYS = [f"carts/user-{index}" for index in range(20)]
FIELD_COUNT = 200
ITEMS_PER_SECOND = 200


def read_field_counts(deployment, token):
    field_counts, _ = deployment.run_redis("s1/0", token, *[("HLEN", key) for key in HASH_KEYS])
    if any(isinstance(count, ErrorReply) for count in field_counts):
        raise RuntimeError(f"HLEN failed: {field_counts}")
    return field_counts


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(3), ["s1", "s2", "s3"])
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    time.sleep(3)
    path = deployment.root / "items.jsonl"
    path.write_text("".join(json.dumps({"key": f"{key}/field-{index}", "value": "imported"}) + "\n"
                            for index in range(FIELD_COUNT) for key in HASH_KEYS))
    importer = deployment.start_command("import", path, "--name", "catalog", "--max-rate", ITEMS_PER_SECOND)
    if not wait_until(lambda: all(read_field_counts(deployment, None)), 30):
        raise RuntimeError("the import has not written to every hash after 30 s")
    replies, token = deployment.run_redis("s1/0", None, ("DEL", *HASH_KEYS))
    time.sleep(1)
    field_counts = read_field_counts(deployment, token)
    print_step(f"DEL: {replies}; fields 1 s later: {sum(field_counts)}")
    if replies != [len(HASH_KEYS)] or any(field_counts) or importer.poll() is not None:
        raise RuntimeError("expected a successful DEL while the import runs")
    if not arguments.control:
        print_step(f"imports cancel: {describe_result(deployment.run_command('imports', 'cancel', 'catalog'))}")
    output, _ = importer.communicate(timeout=90)
    print_step(f"import: exit status {importer.returncode}: {output.strip()[-100:]}")
    time.sleep(3)
    field_counts = read_field_counts(deployment, token)
    print_step(f"HLEN in the deleting session, expected all 0: {field_counts}")
    return any(field_counts)


run_reproduction(detect_violation)
