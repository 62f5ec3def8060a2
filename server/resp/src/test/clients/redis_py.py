"""Usage: PYTHONPATH=examples redis_py.py URL"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import marketplace
import redis

client = redis.Redis.from_url(sys.argv[1], decode_responses=True)
assert client.ping()
assert client.mset({"carts/py1": "one", "carts/py2": "two"})
assert client.mget("carts/py1", "carts/absent", "carts/py2") == ["one", None, "two"]
fields = {f"a-long-field-name-{index}": str(index) for index in range(25)}
client.hset("carts/py-hash", mapping=fields)
assert client.hgetall("carts/py-hash") == fields
assert dict(client.hscan_iter("carts/py-hash", count=10)) == fields
assert client.pipeline(transaction=False).delete("carts/py1").exists("carts/py1").execute() == [1, 0]
try:
    client.pipeline().set("carts/py1", "atomic").set("carts/py2", "atomic").execute()
    sys.exit("a transaction on two keys was accepted")
except redis.ResponseError as error:
    assert "one key" in str(error), error
assert client.mget("carts/py1", "carts/py2") == [None, "two"]
assert client.pipeline().set("carts/py1", "atomic").execute() == [True]
assert client.get("carts/py1") == "atomic"


def verify_reads_own_writes(thread_index):
    key = f"carts/py-pool-{thread_index}"
    for value in map(str, range(8)):
        client.set(key, value)
        time.sleep(random.uniform(0, 0.01))  # Otherwise the pool returns the connection that the thread has just used.
        assert client.get(key) == value


with ThreadPoolExecutor(16) as threads:
    list(threads.map(verify_reads_own_writes, range(16)))

buyer = marketplace.Browser()
buyer.send_request(client, ("HSET", "carts/py-buyer", "bicycle", 1))
try:
    marketplace.check_out(buyer, client, "carts/py-buyer", "orders@nowhere/1")
    sys.exit("an order with an unknown home was accepted")
except redis.ResponseError as error:
    assert "UNKNOWN_HOME" in str(error), error
assert buyer.send_request(client, ("HGETALL", "carts/py-buyer")) == [["bicycle", "1"]]
