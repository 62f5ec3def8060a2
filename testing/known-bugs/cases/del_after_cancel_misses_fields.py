"""After 'imports cancel', a DEL on one side of a partition succeeds, and the fields that the other side imported survive it.

--control heals the partition before the DEL.
"""

import json
import time

from release_deployment import NEW_RELEASE, ErrorReply, describe_result, format_topology, print_step, run_reproduction

HASH_KEYS = [f"carts/user-{index}" for index in range(40)]
FIRST_SIDE = ["s1/0", "s2/0", "s3/0"]
SECOND_SIDE = ["s4/0", "s5/0", "s6/0"]


def import_part(deployment, part_number):
    path = deployment.root / f"part-{part_number}.jsonl"
    path.write_text("".join(json.dumps({"key": f"{key}/field-{part_number}", "value": "imported"}) + "\n" for key in HASH_KEYS))
    result = deployment.run_command("import", path, "--name", "catalog", "--part", f"{part_number}/3", seeds=FIRST_SIDE)
    print_step(f"part {part_number}: exit status {result.returncode}")


def detect_violation(deployment, arguments):
    topology = format_topology(6, "keyspaces:\n  carts: {replicas: 4}\n")
    deployment.configure_cluster(NEW_RELEASE, topology, [name.split("/")[0] for name in FIRST_SIDE + SECOND_SIDE])
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    time.sleep(3)
    import_part(deployment, 1)
    deployment.drop_links([(first, second) for first in FIRST_SIDE for second in SECOND_SIDE])
    time.sleep(5)
    import_part(deployment, 2)
    print_step(f"imports cancel: {describe_result(deployment.run_command('imports', 'cancel', 'catalog', seeds=SECOND_SIDE))}")
    if arguments.control:
        deployment.drop_links([])
    time.sleep(8)
    deleted_keys = [key for key in HASH_KEYS if deployment.run_redis("s4/0", None, ("DEL", key))[0] == [1]]
    deployment.drop_links([])
    time.sleep(10)
    replies, _ = deployment.run_redis("s4/0", None, *[("HKEYS", key) for key in deleted_keys])
    if not deleted_keys or any(isinstance(reply, ErrorReply) for reply in replies):
        raise RuntimeError(f"expected successful DEL and HKEYS commands: {replies}")
    fields_by_key = {key: fields for key, fields in zip(deleted_keys, replies) if fields}
    print_step(f"{len(fields_by_key)} of {len(deleted_keys)} deleted hashes exist after the heal: {list(fields_by_key.items())[:3]}")
    return bool(fields_by_key)


run_reproduction(detect_violation)
