/** A failed call. An error with a code that this SDK does not know has this class itself. */
export class TineError extends Error {
  override readonly name: string = this.constructor.name;
  code = "";
  /** Set for an OutcomeUnknownError, if the request has such a field. */
  requestId = "";
}

/** An unexpected failure of a daemon. */
export class InternalError extends TineError {
  override readonly code = "internal";
}

/** The workspace, checkpoint, mount or path does not exist. */
export class NotFoundError extends TineError {
  override readonly code = "not_found";
}

/** The name or the path is in use. */
export class AlreadyExistsError extends TineError {
  override readonly code = "already_exists";
}

/** The user or the token lacks the right, or the gateway is not trusted. */
export class PermissionDeniedError extends TineError {
  override readonly code = "permission_denied";
}

/** Stored data is damaged or lost. */
export class CorruptError extends TineError {
  override readonly code = "corrupt";
}

/** The present state does not allow the call. */
export class FailedPreconditionError extends TineError {
  override readonly code = "failed_precondition";
}

/** A size, count or rate is above its limit. */
export class LimitExceededError extends TineError {
  override readonly code = "limit_exceeded";
}

/** A disk or a layer is full. */
export class NoSpaceError extends TineError {
  override readonly code = "no_space";
}

/** The daemon, the socket or the kernel does not offer the call. */
export class UnsupportedError extends TineError {
  override readonly code = "unsupported";
}

/** The request or the client's configuration is malformed. */
export class InvalidArgumentError extends TineError {
  override readonly code = "invalid_argument";
}

/** The call changed nothing, apart from a first save of unsaved changes, and may be retried. */
export class UnavailableError extends TineError {
  override readonly code = "unavailable";
}

/** The call may have been committed. Repeat it with the error's request id to find out. */
export class OutcomeUnknownError extends TineError {
  override readonly code = "outcome_unknown";
}

/** Another writer took the workspace. Rescue or discard the mount. */
export class FencedError extends TineError {
  override readonly code = "fenced";
}

/** The workspace is mounted elsewhere. */
export class LeaseHeldError extends TineError {
  override readonly code = "lease_held";
}

/** The mount needs a checkpoint or a discard first. */
export class UnsavedChangesError extends TineError {
  override readonly code = "unsaved_changes";
}

/** A process or a container still uses the mount. */
export class BusyError extends TineError {
  override readonly code = "busy";
}
