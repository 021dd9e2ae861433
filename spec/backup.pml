/*
 * Backups against the collector: internal/server/backup_packs.go and internal/server/gc/deferred.go.
 *
 * One pack is published and released at any time. A backup commits its beginning, copies the catalog, may write its
 * manifest, and commits its end. The collector acts on a view of any age.
 *
 * An operator may restore an older state that reaches the pack, while the collector's DELETE is delayed.
 *
 * Properties: if the newest manifest's catalog reaches the pack, the store has it. If the audit of a restored catalog
 * has found the pack, the store keeps it.
 */
#define BACKUP_COUNT 3
#define UNBOUNDED 255

/* The catalog. Each of these holds a command index, or 0. */
byte last_index, registered_index, task_index, dead_index, begin_index, covered_index, released_index;
bool is_live;

bool is_stored, is_in_newest_backup;
/* Further objects of the store. is_copied is the pack under a key number above the restore. */
bool is_deletion_recorded, is_restore_recorded, is_copied;

active proctype user() {
	d_step { last_index++; registered_index = last_index; is_live = true; is_stored = true }
	d_step { last_index++; task_index = last_index; is_live = false }
}

active proctype backups() {
	byte count;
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
#ifdef CHECK_BEFORE_RECORD
end_early_check:
	!is_restore_recorded;
	is_deletion_recorded = true;
#else
	is_deletion_recorded = true;
end_check:
	!is_restore_recorded;
#endif
	is_stored = false;
	is_deletion_recorded = false
}

active proctype restore_older_state() {
end:	registered_index != 0;
	is_restore_recorded = true;
#ifndef SKIP_COPY
	if
	:: is_deletion_recorded -> is_copied = is_stored
	:: else
	fi;
#endif
	if
	:: is_stored || is_copied -> assert(is_stored || is_copied)
	:: else
	fi
}

/* An operator deletes the newest manifest. The leader then releases its packs, unless a backup has begun since. */
active proctype release_backup() {
	byte seen_index;
end:	d_step { covered_index != 0 && covered_index != UNBOUNDED -> seen_index = covered_index; is_in_newest_backup = false }
	d_step {
#ifdef RELEASE_ACROSS_A_BACKUP
		seen_index = covered_index;
#endif
		if
		:: seen_index == covered_index -> last_index++; covered_index = 0; released_index = last_index
		:: else
		fi
	}
}

/* The same while a backup runs. The leader then releases the packs that died before that backup began. */
active proctype release_earlier_backups() {
	byte seen_index;
end:	d_step { covered_index == UNBOUNDED -> seen_index = begin_index; is_in_newest_backup = false }
	d_step {
		last_index++;
		if
#ifdef RELEASE_DURING_A_BACKUP
		:: seen_index == begin_index -> released_index = last_index
#else
		:: seen_index == begin_index && seen_index > released_index -> released_index = seen_index
#endif
		:: else
		fi
	}
}

active proctype restore() {
	assert(!is_in_newest_backup || is_stored)
}
