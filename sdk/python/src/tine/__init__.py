"""The client of Tine's API, for a host's socket, a job's control socket, and gateways."""

from ._calls import new_request_id as new_request_id
from ._client import Client as Client
from .errors import *
from .messages import *
