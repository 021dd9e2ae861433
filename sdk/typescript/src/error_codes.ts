import * as errors from "./errors.js";

const classesByCode = new Map<string, typeof errors.TineError>(
  Object.values(errors).map((errorClass) => [new errorClass().code, errorClass]),
);

/** Returns an error of the class that has code. */
export function createError(code: string, message: string): errors.TineError {
  const error = new (classesByCode.get(code) ?? errors.TineError)(message);
  error.code = code;
  return error;
}

export function describeError(error: unknown): string {
  if (error instanceof AggregateError) return error.errors.map(describeError).join("; ");
  return error instanceof Error ? error.message : String(error);
}

/** Returns the code of a system error, such as "ECONNREFUSED". */
export function getSystemCode(error: unknown): unknown {
  return error instanceof Error && "code" in error ? error.code : undefined;
}
