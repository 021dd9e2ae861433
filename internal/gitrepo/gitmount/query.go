package gitmount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
)

const (
	queryTimeout   = 30 * time.Second
	maxRequestSize = 1024
	requestKey     = "\ntine-fsmonitor-1="
)

// reply is an answer to the hook.
type reply struct {
	token string
	// paths is only "/" if everything may have changed.
	paths []string
	// resetsUntrackedCache makes the hook invalidate the whole untracked cache. "/" does not: a command that lists no
	// untracked files, such as `git add FILE`, would save the new token beside the stale cache.
	resetsUntrackedCache bool
}

func (a *attachment) serveConnection(connection net.Conn) error {
	defer connection.Close()
	defer context.AfterFunc(a.ctx, func() { connection.Close() })()
	// The connection outlasts the query, since the hook repeats a query that has no reply.
	if err := connection.SetDeadline(time.Now().Add(2 * queryTimeout)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(a.ctx, queryTimeout)
	defer cancel()
	request, err := io.ReadAll(io.LimitReader(connection, maxRequestSize))
	if err != nil {
		return err
	}
	token, isValid := parseRequest(string(request))
	if !isValid {
		return fmt.Errorf("malformed request %.100q", request)
	}
	answer, err := a.answerQuery(ctx, token)
	encoded := []byte("refused end")
	if err == nil {
		encoded = answer.encode()
	} else if a.ctx.Err() != nil {
		return err // The hook waits for the next attachment.
	}
	_, writeErr := connection.Write(encoded)
	return errors.Join(err, writeErr)
}

// parseRequest skips the lines that git's socket client puts before the hook's own.
func parseRequest(request string) (token string, isValid bool) {
	_, token, hasKey := strings.Cut("\n"+request, requestKey)
	token, isTerminated := strings.CutSuffix(token, "\n")
	return token, hasKey && isTerminated
}

func (a *attachment) answerQuery(ctx context.Context, token string) (reply, error) {
	if a.checkSocket() != nil {
		return reply{}, errors.New("the socket was moved or linked")
	}
	config := &a.monitor.config
	saved, err := a.monitor.readHeadRecord(ctx)
	if err != nil {
		return reply{}, err
	}
	changes, err := a.monitor.listChangesSince(ctx, token, saved, a.monitor.restored.Load())
	if err != nil {
		return reply{}, err
	}
	// The query is about .git/index unless that has another token. If it cannot be read, index is nil.
	isOtherIndex := false
	index, err := openMountIndex(a.root)
	if err == nil {
		defer closeFile(index.content)
		mainToken, err := index.ReadToken()
		if isOtherIndex = err == nil && mainToken != token; err != nil || isOtherIndex {
			index = nil
		}
	}
	if changes.isKnown {
		if answer, err := a.expandChanges(ctx, changes, index); err == nil || ctx.Err() != nil {
			return answer, err
		}
	}
	if isOtherIndex { // A temporary index, such as that of `git stash -u`, is not worth a reset of the untracked cache.
		return reply{}, fmt.Errorf("token %q is unknown, and not that of .git/index", token)
	}
	config.Logger.InfoContext(ctx, "changes since git's token are unknown; git will examine every file", "token", token)
	return reply{token: changes.nextToken, paths: []string{"/"}, resetsUntrackedCache: true}, nil
}

// encode returns three words: the kind, git's fields escaped for printf's %b, and a marker that shows no part is lost.
func (r reply) encode() []byte {
	buffer := []byte("paths ")
	if r.resetsUntrackedCache {
		buffer = []byte("reset ")
	}
	for _, field := range append([]string{r.token}, r.paths...) {
		for _, character := range []byte(field + "\x00") {
			if character > ' ' && character <= '~' && character != '\\' {
				buffer = append(buffer, character)
			} else {
				buffer = append(buffer, '\\', '0', '0'+character>>6, '0'+character>>3&7, '0'+character&7)
			}
		}
	}
	return append(buffer, " end"...)
}
