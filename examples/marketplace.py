"""A sale, as the request handlers of a web application at two sites would make it with redis-py.

Arguments: the Redis URLs of a node at the seller's site and of one at the buyer's. See examples/README.md.
"""

import sys
import time
import uuid

import redis


class Browser:
    """A user's browser, which holds nothing but a cookie."""

    def __init__(self):
        self.cookie = ""

    def send_request(self, client, *commands):
        """Runs commands in this user's session and returns their replies, or raises the error at which they stopped."""
        arguments = [argument for command in commands for argument in (len(command), *command)]
        # The cookie is also updated after a failure: the token records the earlier commands and an indeterminate write.
        self.cookie, replies = client.execute_command("SESSION", "RUN", self.cookie, *arguments)
        if isinstance(replies[-1], Exception):
            raise replies[-1]
        return replies


def check_out(buyer, site, cart, order):
    """Places the order, and empties the cart only if that has succeeded."""
    buyer.send_request(site, ("HSET", order, "0001-placed", "bicycle ordered"), ("DEL", cart))


def run_sale(seller_site, buyer_site):
    sale_id = uuid.uuid4()
    seller_home, buyer_home = seller_site.info()["site"], buyer_site.info()["site"]
    listing = f"listings@{seller_home}/{sale_id}"
    messages = f"messages@{seller_home}/{sale_id}"
    # Cart lines and order events are fields of their own, so concurrent additions all survive.
    cart = f"carts@{buyer_home}/buyer-{sale_id}"
    order = f"orders@{buyer_home}/{sale_id}"
    seller, buyer = Browser(), Browser()

    seller.send_request(seller_site, ("HSET", messages, "0001-seller", "I will lower the price"))
    seller.send_request(seller_site, ("SET", listing, "bicycle, 90 EUR"))

    # The buyer shares no token with the seller, and sees the listing a moment later.
    while buyer.send_request(buyer_site, ("GET", listing)) == [None]:
        time.sleep(0.02)
    # Whoever sees the listing also sees the message that was written before it.
    print("buyer sees:", buyer.send_request(buyer_site, ("GET", listing), ("HVALS", messages)))
    buyer.send_request(buyer_site, ("HSET", cart, "bicycle", 1))

    # The buyer's next requests reach the other site, and the cookie brings the cart along.
    print("cart:", buyer.send_request(seller_site, ("HGETALL", cart)))
    check_out(buyer, seller_site, cart, order)
    print("order:", buyer.send_request(buyer_site, ("HVALS", order)))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: marketplace.py SELLER_SITE_URL BUYER_SITE_URL")
    run_sale(*(redis.Redis.from_url(url, decode_responses=True) for url in sys.argv[1:]))
