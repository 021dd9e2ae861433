/*
 * Backups against the collector: internal/server/backup_packs.go and internal/gc/deferred.go.
 *
 * One pack is published and released at any time. A backup commits its beginning, copies the catalog, may write its
 * manifest, and commits its end. The collector acts on a view of any age.
 *
 * Property: if the newest manifest's catalog reaches the pack, the store has it.
 */
#define BACKUP_COUNT 3
#define UNBOUNDED 255

/* The catalog. Each of these holds a command index, or 0. */
byte last_index, registered_index, task_index, dead_index, covered_index, released_index;
bool is_live;

bool is_stored, is_in_newest_backup;

active proctype user() {
	d_step { last_index++; registered_index = last_index; is_live = true; is_stored = true }
	d_step { last_index++; task_index = last_index; is_live = false }
}

active proctype backups() {
	byte count, begin_index;
	bool is_in_copy, is_complete;
end:	do
	:: count < BACKUP_COUNT ->
		d_step {
			count++; last_index++; begin_index = last_index;
#ifdef COVER_ONLY_EARLIER_PACKS
			covered_index = last_index
#else
			covered_index = UNBOUNDED
#endif
		}
		is_in_copy = is_live;
		if
		:: is_in_newest_backup = is_in_copy; is_complete = true
		/* The manifest's PUT is in doubt. */
		:: is_in_newest_backup = is_in_copy; is_complete = false
		:: is_complete = false
		fi;
#ifdef RELEASE_AFTER_FAILED_BACKUP
		is_complete = true;
#endif
		d_step {
			last_index++; covered_index = last_index;
#ifdef RELEASE_UP_TO_THE_END
			begin_index = last_index;
#endif
			released_index = (is_complete -> begin_index : released_index)
		}
	od
}

active proctype collector() {
	bool is_deferred;
end:	d_step { task_index != 0 -> is_deferred = task_index >= released_index && registered_index < covered_index }
	if
	:: is_deferred ->
		d_step { last_index++; dead_index = last_index }
end_deferred:
		dead_index < released_index
	:: else
	fi;
	is_stored = false
}

active proctype restore() {
	assert(!is_in_newest_backup || is_stored)
}
