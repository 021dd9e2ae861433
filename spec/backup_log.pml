/*
 * The backups' log: internal/server/backup and internal/server/deletion_recorder.go.
 *
 * The catalog commits entries, of which one releases a pack. A leader ships one segment at a time, and may write one
 * base. A PUT in doubt is visible, and may vanish. A new leader takes over, maybe on an old disk, where it commits other
 * entries. The collector deletes the pack. A restore reads the base, and then the log up to its first gap.
 *
 * Properties: a restore meets no segment of another history; it gets each entry that a leader has confirmed; and if its
 * state reaches the pack, the store has it.
 */
#define ENTRY_COUNT 3
#define RELEASE_INDEX 2
#define TAKEOVER_COUNT 2

/* An entry is the number of the history that committed it, or 0. Equal entries have equal predecessors. */
byte raft_log[ENTRY_COUNT + 1], last_index, history = 1;
/* A segment has one entry, and names the one before it. */
#define make_segment(index) (4 * raft_log[index - 1] + raft_log[index])
byte confirmed[ENTRY_COUNT + 1], doubtful[ENTRY_COUNT + 1];
#define get_visible(index) (confirmed[index] != 0 -> confirmed[index] : doubtful[index])

byte shipped_index, acknowledged_index, base[ENTRY_COUNT + 1], base_index, i;
/* A leader that starts a new log writes nothing more to this one, and deletes nothing before that has a base. */
bool has_left_log, is_copying, has_base, is_pack_stored = true;

inline find_tail(result) {
	result = 0;
	for (i : 1 .. ENTRY_COUNT) { result = (get_visible(i) != 0 -> i : result) }
	i = 0
}

active proctype leader() {
	byte takeover_count, tail;
end:	do
	:: d_step { last_index < ENTRY_COUNT -> last_index++; raft_log[last_index] = history }
	:: d_step {
		!has_left_log && shipped_index < last_index ->
		shipped_index++;
		confirmed[shipped_index] = make_segment(shipped_index);
		acknowledged_index = (shipped_index > acknowledged_index -> shipped_index : acknowledged_index)
	}
	:: d_step {
		!has_left_log && shipped_index < last_index ->
		doubtful[shipped_index + 1] = make_segment(shipped_index + 1)
	}
	:: d_step {
		!has_base && !is_copying && last_index > 0 ->
		is_copying = true; base_index = last_index;
		for (i : 1 .. ENTRY_COUNT) { base[i] = raft_log[i] }
		i = 0
	}
#ifdef WRITE_MANIFEST_BEFORE_FLUSH
	:: d_step { is_copying && !has_left_log -> is_copying = false; has_base = true }
#else
	:: d_step { is_copying && !has_left_log && shipped_index >= base_index -> is_copying = false; has_base = true }
#endif
#ifdef DELETE_BEFORE_FLUSH
	:: last_index >= RELEASE_INDEX -> is_pack_stored = false
#else
	:: last_index >= RELEASE_INDEX && has_base && !has_left_log && shipped_index >= last_index -> is_pack_stored = false
#endif
	:: atomic {
		takeover_count < TAKEOVER_COUNT ->
		takeover_count++; is_copying = false;
		if
		:: last_index > 1 && history == 1 ->
			raft_log[last_index] = 0; last_index--; history++;
			if
			:: last_index++; raft_log[last_index] = history
			:: skip
			fi
		:: skip
		fi;
		find_tail(tail);
#ifdef RESUME_WITHOUT_COMPARISON
		has_left_log = has_left_log || !has_base || tail == 0 || tail > last_index;
#else
		has_left_log = has_left_log || !has_base || tail == 0 || tail > last_index ||
			get_visible(tail) != make_segment(tail);
#endif
#ifdef TRUST_LAST_SEGMENT
		shipped_index = tail;
#else
		shipped_index = (tail > 0 -> tail - 1 : 0);
#endif
		tail = 0
	}
	od
}

active proctype store() {
end:	do
	:: d_step { for (i : 1 .. ENTRY_COUNT) { doubtful[i] = 0 } i = 0 }
	od
}

active proctype restore() {
	byte index, previous;
end:	atomic {
		has_base ->
		index = base_index;
		previous = base[index];
		do
		:: index < ENTRY_COUNT && get_visible(index + 1) != 0 ->
			index++;
			assert(get_visible(index) / 4 == previous);
			previous = get_visible(index) % 4
		:: else -> break
		od;
		assert(index >= acknowledged_index);
		assert(index >= RELEASE_INDEX || is_pack_stored)
	}
}
