package main

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
)

func writeTypeScriptService(output *protogen.GeneratedFile, methods []method) {
	output.P("// ", generatedNotice, `
import type { MessageInitShape } from "@bufbuild/protobuf";

import type { Caller, CallOptions, Result } from "../calls.js";
import * as pb from "./tine/v1/host_pb.js";

const methods = pb.HostService.method;

/** The generated part of Client. */
export class Service {
  protected constructor(protected readonly caller: Caller) {}`)
	for _, m := range methods {
		name := lowerFirstLetter(m.getName())
		descriptor := "methods." + lowerFirstLetter(m.GoName)
		parameters := fmt.Sprintf("(request: MessageInitShape<typeof pb.%sSchema> = {}, options: CallOptions = {})",
			m.Input.GoIdent.GoName)
		comment := strings.ReplaceAll(joinComment(m.Comments.Leading, "\n   * "), "*/", `*\/`)
		output.P("\n  /** ", comment, " */")
		if m.Desc.IsStreamingServer() {
			output.P("  ", name, parameters, ": AsyncGenerator<Uint8Array, void> {")
			output.P("    return this.caller.stream(", descriptor, ", request, options);\n  }")
			continue
		}
		output.P("  ", name, parameters, ": Promise<Result<pb.", m.Output.GoIdent.GoName, ">> {")
		output.P(fmt.Sprintf("    const traits = { isMutating: %t, reportsProgress: %t };",
			m.isMutating, m.reportsProgress))
		output.P("    return this.caller.call(", descriptor, ", traits, request, options);\n  }")
		if items := m.findItemField(); items != nil {
			output.P("\n  /** Yields the items of every page of ", name, ". */")
			output.P("  async *iterate", strings.TrimPrefix(m.GoName, "List"), parameters,
				": AsyncGenerator<pb.", items.Message.GoIdent.GoName, ", void> {")
			output.P("    const getPage = (pageToken: string) => this.", name, "({ ...request, pageToken }, options);")
			output.P("    for await (const page of this.caller.iteratePages(request.pageToken, getPage)) {")
			output.P("      yield* page.", items.Desc.JSONName(), ";\n    }\n  }")
		}
	}
	output.P("}")
}

func lowerFirstLetter(name string) string { return strings.ToLower(name[:1]) + name[1:] }
