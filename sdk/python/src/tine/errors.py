"""One exception class for each of Tine's error codes."""


class TineError(Exception):
    """A failed call. An error with a code that this SDK does not know has this class itself."""

    code: str = ""
    request_id: str = ""
    """Set for an OutcomeUnknownError, if the request has such a field."""


class InternalError(TineError):
    """An unexpected failure of a daemon."""

    code = "internal"


class NotFoundError(TineError):
    """The workspace, checkpoint, mount or path does not exist."""

    code = "not_found"


class AlreadyExistsError(TineError):
    """The name or the path is in use."""

    code = "already_exists"


class PermissionDeniedError(TineError):
    """The user or the token lacks the right, or the gateway is not trusted."""

    code = "permission_denied"


class CorruptError(TineError):
    """Stored data is damaged or lost."""

    code = "corrupt"


class FailedPreconditionError(TineError):
    """The present state does not allow the call."""

    code = "failed_precondition"


class LimitExceededError(TineError):
    """A size, count or rate is above its limit."""

    code = "limit_exceeded"


class NoSpaceError(TineError):
    """A disk or a layer is full."""

    code = "no_space"


class UnsupportedError(TineError):
    """The daemon, the socket or the kernel does not offer the call."""

    code = "unsupported"


class InvalidArgumentError(TineError):
    """The request or the client's configuration is malformed."""

    code = "invalid_argument"


class UnavailableError(TineError):
    """The call changed nothing, apart from a first save of unsaved changes, and may be retried."""

    code = "unavailable"


class OutcomeUnknownError(TineError):
    """The call may have been committed. Repeat it with the error's request id to find out."""

    code = "outcome_unknown"


class FencedError(TineError):
    """Another writer took the workspace. Rescue or discard the mount."""

    code = "fenced"


class LeaseHeldError(TineError):
    """The workspace is mounted elsewhere."""

    code = "lease_held"


class UnsavedChangesError(TineError):
    """The mount needs a checkpoint or a discard first."""

    code = "unsaved_changes"


class BusyError(TineError):
    """A process or a container still uses the mount."""

    code = "busy"


def _create_error(code: str, message: str) -> TineError:
    error = _CLASSES_BY_CODE.get(code, TineError)(message)
    error.code = code
    return error


_CLASSES_BY_CODE = {subclass.code: subclass for subclass in TineError.__subclasses__()}
