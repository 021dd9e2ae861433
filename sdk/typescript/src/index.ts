export { newRequestId, type CallOptions, type Result } from "./calls.js";
export { Client, type ClientOptions } from "./client.js";
export * from "./errors.js";
export * from "./generated/tine/v1/host_pb.js";
export { durationFromMs, durationMs, timestampDate } from "@bufbuild/protobuf/wkt";
