package main

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// pythonScalars has each kind's annotation and default.
var pythonScalars = map[protoreflect.Kind][2]string{
	protoreflect.StringKind: {"str", `""`}, protoreflect.BytesKind: {"bytes", `b""`},
	protoreflect.BoolKind: {"bool", "False"}, protoreflect.DoubleKind: {"float", "0.0"},
	protoreflect.Uint32Kind: {"int", "0"}, protoreflect.Uint64Kind: {"int", "0"},
	protoreflect.Int32Kind: {"int", "0"}, protoreflect.Int64Kind: {"int", "0"},
}

func getPythonElementType(field protoreflect.FieldDescriptor) string {
	if field.Message() == nil {
		return pythonScalars[field.Kind()][0]
	}
	switch name := string(field.Message().Name()); name {
	case "Timestamp":
		return "datetime"
	case "Duration":
		return "timedelta"
	default:
		return name
	}
}

// getPythonDeclaration returns the annotation and the default of a dataclass's field, or else of a parameter.
func getPythonDeclaration(field protoreflect.FieldDescriptor, isParameter bool) string {
	element := getPythonElementType(field)
	switch {
	case field.IsMap() && isParameter:
		return "Mapping[str, " + getPythonElementType(field.MapValue()) + "] | None = None"
	case field.IsMap():
		return "dict[str, " + getPythonElementType(field.MapValue()) + "] = field(default_factory=dict)"
	case field.IsList() && isParameter:
		return "Sequence[" + element + "] = ()"
	case field.IsList():
		return "list[" + element + "] = field(default_factory=list)"
	case slices.Contains([]string{"Checkpoint", "Mount", "Workspace"}, element) && field.Parent().Name() != "Event":
		return element + " = field(default_factory=" + element + ")" // A response always has these.
	case field.HasPresence():
		return element + " | None = None"
	default:
		return element + " = " + pythonScalars[field.Kind()][1]
	}
}

// listPythonFields omits each NAME_bytes that is the exact form of NAME, since a str holds any path.
func listPythonFields(message *protogen.Message) []*protogen.Field {
	return slices.DeleteFunc(slices.Clone(message.Fields), func(field *protogen.Field) bool {
		name, hasSuffix := strings.CutSuffix(string(field.Desc.Name()), "_bytes")
		return hasSuffix && field.Desc.Kind() == protoreflect.BytesKind && hasField(message, name)
	})
}

func writeDocstring(output *protogen.GeneratedFile, indent, text string) {
	if text != "" {
		escaped := strings.NewReplacer(`\`, `\\`, `"""`, `\"\"\"`).Replace(text)
		output.P(indent, `"""`, escaped, "\n", indent, `"""`)
	}
}

func writePythonMessages(output *protogen.GeneratedFile, messages []*protogen.Message) {
	output.P("# ", generatedNotice, `
"""The messages of tine.v1.HostService."""

from __future__ import annotations

from dataclasses import dataclass, field
from datetime import datetime, timedelta`)
	for _, message := range messages {
		output.P("\n\n@dataclass(kw_only=True, slots=True)\nclass ", message.Desc.Name(), ":")
		writeDocstring(output, "    ", joinComment(message.Comments.Leading, "\n    "))
		fields := listPythonFields(message)
		var pathNames []string
		for _, field := range fields {
			output.P("    ", field.Desc.Name(), ": ", getPythonDeclaration(field.Desc, false))
			name := string(field.Desc.Name())
			comment := joinComment(field.Comments.Leading, "\n    ")
			if field.Desc.Kind() == protoreflect.StringKind && hasField(message, name+"_bytes") {
				pathNames = append(pathNames, fmt.Sprintf("%q,", name))
				comment = strings.TrimSpace(comment + " In Python such bytes are surrogate escapes instead.")
			}
			writeDocstring(output, "    ", comment)
		}
		if len(pathNames) > 0 {
			output.P("    _path_fields = (", strings.Join(pathNames, " "), ")")
		}
		if len(fields) == 0 {
			output.P("    pass")
		}
	}
}

func writePythonService(output *protogen.GeneratedFile, methods []method) {
	output.P("# ", generatedNotice, `
"""The methods of tine.v1.HostService."""

from collections.abc import Generator, Iterator, Mapping, Sequence
from datetime import timedelta

from ._calls import Caller, Method
from .messages import *


class Service:
    """The generated part of Client."""

    _caller: Caller`)
	for _, m := range methods {
		name := convertToSnakeCase(m.getName())
		description := joinComment(m.Comments.Leading, "\n        ")
		if m.Desc.IsStreamingServer() {
			request := writePythonSignature(output, m, name, "Generator[bytes, None, None]", description)
			output.P(fmt.Sprintf("        return self._caller.stream(%q, %s)", m.GoName, request))
			continue
		}
		request := writePythonSignature(output, m, name, m.Output.GoIdent.GoName, description)
		booleans := map[bool]string{false: "False", true: "True"}
		declaration := fmt.Sprintf("        method = Method(%q, %s, is_mutating=%s, reports_progress=%s)",
			m.GoName, m.Output.GoIdent.GoName, booleans[m.isMutating], booleans[m.reportsProgress])
		output.P(declaration, "\n        return self._caller.call(method, ", request, ")")
		if items := m.findItemField(); items != nil {
			writePythonSignature(output, m, "iter_"+strings.TrimPrefix(name, "list_"),
				"Iterator["+getPythonElementType(items.Desc)+"]", "Yields the items of every page of "+name+".")
			output.P(declaration, "\n        for page in self._caller.iter_pages(method, ", request, "):")
			output.P("            yield from page.", items.Desc.Name())
		}
	}
}

// writePythonSignature also writes the docstring, and returns the expression that makes the request.
func writePythonSignature(output *protogen.GeneratedFile, m method, name, resultType, description string) string {
	output.P("\n    def ", name, "(\n        self,")
	var arguments strings.Builder
	for index, field := range listPythonFields(m.Input) {
		if index == 0 {
			output.P("        *,")
		}
		parameter := string(field.Desc.Name())
		output.P("        ", parameter, ": ", getPythonDeclaration(field.Desc, true), ",")
		value := parameter
		if field.Desc.IsMap() {
			value = "dict(" + parameter + " or {})"
		} else if field.Desc.IsList() {
			value = fmt.Sprintf("self._caller.copy_sequence(%q, %s)", parameter, parameter)
		}
		fmt.Fprintf(&arguments, "            %s=%s,\n", parameter, value)
		if comment := joinComment(field.Comments.Leading, "\n            "); comment != "" {
			description += "\n\n        :param " + parameter + ": " + comment
		}
	}
	output.P("    ) -> ", resultType, ":")
	writeDocstring(output, "        ", description)
	return m.Input.GoIdent.GoName + "(\n" + arguments.String() + "        )"
}
