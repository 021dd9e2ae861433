import {
  create,
  type DescMessage,
  fromJsonString,
  type MessageInitShape,
  type MessageShape,
  toBinary,
  toJson,
} from "@bufbuild/protobuf";

import { describeError } from "./error_codes.js";
import { InvalidArgumentError } from "./errors.js";

const requiredFields = ["checkpoint", "mount", "workspace"] as const;

/** A response in which the fields that a daemon always sets are not optional. */
export type Result<Response> = Response & {
  [Name in keyof Response & (typeof requiredFields)[number]]-?: NonNullable<Response[Name]>;
};

/** Throws InvalidArgumentError for a field that schema lacks, and for a value that its field cannot hold. */
export function encodeJson<Schema extends DescMessage>(schema: Schema, request: MessageInitShape<Schema>): Buffer {
  try {
    checkFieldNames(schema, request);
    const message = create(schema, request);
    toBinary(schema, message); // Unlike toJson, it checks the ranges of integers.
    return Buffer.from(JSON.stringify(toJson(schema, message), rejectLoneSurrogates));
  } catch (cause) {
    throw new InvalidArgumentError(describeError(cause), { cause });
  }
}

/** It throws as encodeJson does. */
export function encodeBinary<Schema extends DescMessage>(
  schema: Schema,
  request: MessageInitShape<Schema>,
): Uint8Array {
  encodeJson(schema, request);
  return toBinary(schema, create(schema, request));
}

/** Ignores the fields of a newer daemon. */
export function decodeJson<Schema extends DescMessage>(schema: Schema, text: string): MessageShape<Schema> {
  return fromJsonString(schema, text, { ignoreUnknownFields: true });
}

export function fillRequiredFields<Response>(schema: DescMessage, response: Response): Result<Response> {
  for (const name of requiredFields) {
    const fieldSchema = schema.field[name]?.message;
    if (fieldSchema) (response as Record<string, unknown>)[name] ??= create(fieldSchema);
  }
  return response as Result<Response>;
}

// `create` would drop an unknown field, and a misspelled selector would then widen a deletion.
function checkFieldNames(schema: DescMessage, request: object): void {
  checkPlainObject(schema.name, request);
  for (const [name, value] of Object.entries(request) as [string, unknown][]) {
    if (name === "$typeName" || name === "$unknown" || value === undefined) continue;
    const field = schema.field[name];
    if (!field) throw new TypeError(`${schema.name} has no field ${JSON.stringify(name)}`);
    if (field.fieldKind === "list" && !Array.isArray(value)) throw new TypeError(`${name} must be an array`);
    if (value === null) continue;
    if (field.fieldKind === "map") checkPlainObject(name, value);
    if (field.fieldKind !== "message") continue;
    if (typeof value !== "object")
      throw new TypeError(`${name} has type ${typeof value}, expected a ${field.message.name}`);
    const typeName = "$typeName" in value ? value.$typeName : undefined;
    if (typeName !== undefined && typeName !== field.message.typeName) {
      throw new TypeError(`${name} is a ${JSON.stringify(typeName)}, expected a ${field.message.name}`);
    }
    checkFieldNames(field.message, value);
    if (field.message.typeName === "google.protobuf.Duration") checkDuration(name, value);
  }
}

// A duration of 0 is no limit, so it must be explicit. `create` sets both fields, and its result passes.
function checkDuration(name: string, duration: { seconds?: unknown; nanos?: unknown }): void {
  if ((duration.seconds ?? duration.nanos ?? null) === null) {
    throw new TypeError(`${name} has neither seconds nor nanos`);
  }
}

// `create` takes a Date, a Map or a Promise for an empty message, such as a duration of 0. The comparison accepts the
// Object.prototype of any realm.
function checkPlainObject(name: string, value: unknown): void {
  const prototype: unknown = Object.getPrototypeOf(value);
  if (prototype !== null && Object.getPrototypeOf(prototype) !== null) {
    throw new TypeError(`${name} must be a plain object, not ${Object.prototype.toString.call(value)}`);
  }
}

function rejectLoneSurrogates(name: string, value: unknown): unknown {
  if (!name.isWellFormed() || (typeof value === "string" && !value.isWellFormed())) {
    throw new TypeError(`names, paths and messages in a request must be UTF-8, and ${name} has a lone surrogate`);
  }
  return value;
}
