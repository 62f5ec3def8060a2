"""Usage: redis_py.py URL"""

import sys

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
    client.pipeline().set("carts/py1", "atomic").execute()
    sys.exit("a transaction was accepted")
except redis.ResponseError as error:
    assert "not supported" in str(error), error
assert client.get("carts/py1") is None
