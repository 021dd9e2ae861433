"""Converts between the dataclasses of messages.py and protobuf's JSON form."""

import base64
import dataclasses
import functools
import json
import re
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from types import UnionType
from typing import Any, TypeVar, get_args, get_origin, get_type_hints

from .errors import InvalidArgumentError

Message = TypeVar("Message")

_SURROGATE = re.compile("[\ud800-\udfff]")
_MICROSECOND = timedelta(microseconds=1)


@functools.cache
def _get_field_types(message_type: Any) -> dict[str, Any]:
    """Returns each field's annotation, without its `| None`."""
    hints = get_type_hints(message_type)
    return {name: get_args(hint)[0] if isinstance(hint, UnionType) else hint for name, hint in hints.items()}


def encode_request(request: object) -> bytes:
    """Raises InvalidArgumentError for a value that its field cannot hold."""
    try:
        return json.dumps(_encode_message(request), ensure_ascii=False).encode()
    except UnicodeEncodeError as error:
        raise InvalidArgumentError(f"names, paths and messages in a request must be UTF-8: {error}") from error


def _encode_message(message: Any) -> dict[str, Any]:
    """Omits defaults, so that an older daemon accepts a request that uses none of the newer fields."""
    types = _get_field_types(message.__class__)
    encoded = {}
    for field in dataclasses.fields(message):
        value = getattr(message, field.name)
        if value not in (field.default, None, [], {}):
            encoded[field.name] = _encode_value(field.name, types[field.name], value)
    for name in getattr(message, "_path_fields", ()):
        paths = encoded.get(name, "")
        if _SURROGATE.search("".join(paths)):
            del encoded[name]
            encoded[name + "_bytes"] = _encode_path(paths) if isinstance(paths, str) else list(map(_encode_path, paths))
    return encoded


def _encode_path(path: str) -> str:
    return base64.b64encode(path.encode(errors="surrogateescape")).decode()


def _encode_value(name: str, annotation: Any, value: Any) -> Any:
    expected_type = get_origin(annotation) or annotation
    accepted_types: Any = (int, float) if expected_type is float else expected_type
    if not isinstance(value, accepted_types):
        raise InvalidArgumentError(f"{name} has type {type(value).__name__}, expected {expected_type.__name__}")
    if expected_type is list:
        return [_encode_value(name, get_args(annotation)[0], element) for element in value]
    if expected_type is dict:
        return {key: _encode_value(name, get_args(annotation)[1], element) for key, element in value.items()}
    if expected_type is int:
        if not 0 <= value < 2**64:
            raise InvalidArgumentError(f"{name} is {value}, expected an unsigned 64-bit integer")
        return str(int(value))
    if expected_type is bytes:
        return base64.b64encode(value).decode()
    if expected_type is timedelta:
        return f"{Decimal(f'{value // _MICROSECOND}e-6'):f}s"
    return _encode_message(value) if dataclasses.is_dataclass(value) else value


def decode_message(message_type: type[Message], encoded: dict[str, Any]) -> Message:
    """Ignores the fields of a newer daemon."""
    types = _get_field_types(message_type)  # type: ignore[arg-type]
    values = {
        name: _decode_value(types[name], value)
        for name, value in encoded.items()
        if name in types and value is not None
    }
    for name in getattr(message_type, "_path_fields", ()):
        if exact_path := encoded.get(name + "_bytes"):
            values[name] = base64.b64decode(exact_path).decode(errors="surrogateescape")
    return message_type(**values)


def _decode_value(annotation: Any, value: Any) -> Any:
    if annotation in (str, bool, int, float):
        return annotation(value)
    if annotation is bytes:
        return base64.b64decode(value)
    if annotation is timedelta:
        seconds, _, fraction = value.removesuffix("s").partition(".")
        return timedelta(seconds=int(seconds), microseconds=_parse_microseconds(fraction))
    if annotation is datetime:
        seconds, _, fraction = value.removesuffix("Z").partition(".")
        return datetime.fromisoformat(seconds).replace(microsecond=_parse_microseconds(fraction), tzinfo=timezone.utc)
    if get_origin(annotation) is list:
        element_type = get_args(annotation)[0]
        return [_decode_value(element_type, element) for element in value]
    if get_origin(annotation) is dict:
        return {key: _decode_value(get_args(annotation)[1], element) for key, element in value.items()}
    return decode_message(annotation, value)


def _parse_microseconds(fraction: str) -> int:
    return int(fraction[:6].ljust(6, "0"))
