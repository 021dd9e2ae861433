// Package audit writes one line of JSON for each change and each denial of the public API.
package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// FileName is that of the log in a node's data directory. Older parts have the suffixes .1 and up.
	FileName     = "audit.log"
	maxFileBytes = 64 << 20
	oldFileCount = 7
	// maxRequestBytes keeps large requests from displacing other records.
	maxRequestBytes = 8 << 10
)

// omittedFields may be large, or hold the content of files or a user's git configuration.
var omittedFields = []protoreflect.Name{"data", "git_settings", "origin_url", "page_token"}

// Caller is who made a call. Each transport sets the fields that it knows.
type Caller struct {
	TokenID   string `json:"token_id,omitempty"`
	TokenName string `json:"token_name,omitempty"`
	// Address is the caller's for a gateway, and the gateway's for a host.
	Address string  `json:"address,omitempty"`
	UID     *uint32 `json:"uid,omitempty"`
	PID     int     `json:"pid,omitempty"`
	// ControlSocket is the workspace on whose control socket the call arrived.
	ControlSocket string `json:"control_socket,omitempty"`
}

// Call is a call that has ended. Request and Response may be nil.
type Call struct {
	Method            string
	Caller            Caller
	Request, Response proto.Message
	// Host is the one to which a gateway sent the call.
	Host string
	Err  error
	// DeletedNames are the workspaces that one page of a selection has deleted.
	DeletedNames []string
	// OmittedCount is the number of this caller's denials since its last record that have no record of their own.
	OmittedCount uint64
}

type record struct {
	Time         time.Time       `json:"time"`
	Method       string          `json:"method"`
	Caller       Caller          `json:"caller"`
	Request      json.RawMessage `json:"request,omitempty"`
	Host         string          `json:"host,omitempty"`
	Code         string          `json:"code"`
	Error        string          `json:"error,omitempty"`
	Checkpoint   string          `json:"checkpoint,omitempty"`
	DeletedNames []string        `json:"deleted,omitempty"`
	OmittedCount uint64          `json:"omitted_count,omitempty"`
}

// IsChange reports whether request is that of a method which changes something.
func IsChange(request proto.Message) bool {
	switch request.(type) {
	case *tinev1.GetProgressRequest, *tinev1.VerifyRequest:
		return false
	case *tinev1.UpgradeRequest, interface{ GetRequestId() string }:
		return true
	default:
		return false
	}
}

// Log appends to a file, which it rotates by size. It is safe for concurrent use.
// A record that it cannot write goes to the logger, so a full disk fails no call.
type Log struct {
	path         string
	maxFileBytes int64
	logger       *slog.Logger

	mutex sync.Mutex
	// file is nil until the first record, and after a failure.
	file *os.File
	size int64
}

// New returns a Log, which opens path for its first record.
func New(path string, logger *slog.Logger) *Log {
	return &Log{path: path, maxFileBytes: maxFileBytes, logger: logger}
}

// RecordIfAudited is Record for a change or a denial, and otherwise does nothing.
func (l *Log) RecordIfAudited(call Call) {
	if IsChange(call.Request) || errors.Is(call.Err, errcode.PermissionDenied) {
		l.Record(call)
	}
}

// Record appends call. It does not wait for the disk.
func (l *Log) Record(call Call) {
	entry := record{
		Time: time.Now().UTC(), Method: call.Method, Caller: call.Caller, Request: encodeRequest(call.Request),
		Host: call.Host, Code: "ok", DeletedNames: call.DeletedNames, OmittedCount: call.OmittedCount,
	}
	if call.Err != nil {
		entry.Code = string(errcode.Classify(call.Err))
		entry.Error = fmt.Sprintf("%.1000s", call.Err)
	} else if checkpoint := findCheckpoint(call.Response); checkpoint != nil {
		entry.Checkpoint = fmt.Sprint(checkpoint.GetWorkspace(), "@", checkpoint.GetSequence())
	}
	line, err := json.Marshal(entry)
	if err == nil {
		err = l.appendLine(append(line, '\n'))
	}
	if err != nil {
		l.logger.Error("cannot write to the audit log", "record", string(line), "error", err)
	}
}

func findCheckpoint(response proto.Message) *tinev1.Checkpoint {
	switch response := response.(type) {
	case interface{ GetCheckpoint() *tinev1.Checkpoint }:
		return response.GetCheckpoint()
	case interface{ GetMount() *tinev1.Mount }:
		return response.GetMount().GetCheckpoint()
	default:
		return nil
	}
}

// encodeRequest leaves out omittedFields, and each field that would take the result past maxRequestBytes.
func encodeRequest(request proto.Message) json.RawMessage {
	if request == nil {
		return nil
	}
	source := request.ProtoReflect()
	kept := source.New()
	fields := source.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); source.Has(field) && !slices.Contains(omittedFields, field.Name()) {
			kept.Set(field, source.Get(field))
			if proto.Size(kept.Interface()) > maxRequestBytes {
				kept.Clear(field)
			}
		}
	}
	encoded, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(kept.Interface()) // A bad duration gives nil.
	return encoded
}

func (l *Log) appendLine(line []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file != nil && l.size >= l.maxFileBytes {
		if err := errors.Join(l.closeFile(), l.rotateFiles()); err != nil {
			return err
		}
	}
	if l.file == nil {
		if err := l.openFile(); err != nil {
			return err
		}
	}
	count, err := l.file.Write(line)
	if err != nil {
		return errors.Join(err, l.file.Truncate(l.size), l.closeFile()) // A partial line would spoil the next.
	}
	l.size += int64(count)
	return nil
}

func (l *Log) openFile() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file = file
	l.size = info.Size()
	return nil
}

func (l *Log) rotateFiles() error {
	for number := oldFileCount; number > 1; number-- {
		err := os.Rename(l.path+"."+strconv.Itoa(number-1), l.path+"."+strconv.Itoa(number))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.Rename(l.path, l.path+".1")
}

func (l *Log) closeFile() error {
	file := l.file
	l.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// Close closes the file. A later record opens it again.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.closeFile()
}
