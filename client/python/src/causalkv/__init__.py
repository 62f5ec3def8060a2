"""Causal sessions and site failover for causalkv, on redis-py."""

from .client import Client
from .errors import CausalKvError
from .session import Session, Transaction
from .wsgi import SessionMiddleware

__all__ = ["CausalKvError", "Client", "Session", "SessionMiddleware", "Transaction"]
