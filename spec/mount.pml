/*
 * The life of one mount: its record on the host's disk, and its row, with its pins, in the catalog.
 *
 * Daemon 0 makes the mount, and removes it. It loses replies, and its machine loses power. Daemon 1 starts at any
 * moment from a copy of that disk, and takes the session while daemon 0 is stalled. The catalog is restored from a
 * backup of any earlier state. No user removes the mount on the copy, since that is an explicit discard.
 *
 * Properties: the catalog releases no pin of a mount that a job uses; a job writes only to a mount whose base is on
 * the disk; and without a copy no pin moves to a replaced-... id, where only an operator could release it.
 */
#ifndef POWER_LOSS_COUNT
#define POWER_LOSS_COUNT 2
#endif
#ifndef RECONCILE_COUNT
#define RECONCILE_COUNT 5
#endif
/* With 1, the host is one of release 0.3.0: it records nothing before its lease, and activates that in a second commit. */
#ifndef ACTIVATION_COUNT
#define ACTIVATION_COUNT 0
#endif
/* Such a host leaks pins after a restore. */
#define RESTORE_COUNT (1 - ACTIVATION_COUNT)

#define NONE 0
#define REQUESTED 1
#define OPENING 2
#define REMOVED 3

mtype = { STOPPED, UNSURE, CONNECTED, FENCED };

/* The catalog. holder is the daemon that has the session. */
bool has_row, is_provisional, is_lease_lost, has_replaced_pins, is_restored;
byte holder;
bool has_backup, backup_has_row;

typedef Daemon {
	/* The disk. stage may be ahead of flushed_stage. is_number_saved: the disk's last mount id covers this mount. */
	byte stage, flushed_stage;
	bool is_number_saved;
	/* The request log's copy of the request, and its flushed state. */
	bool has_note, has_flushed_note;
	/* The memory. is_call_running is true during the first try, and has_lease once a reply has named the mount's row. */
	mtype state;
	bool has_had_session, is_call_running, has_lease, is_released
};
Daemon daemons[2];
#define D daemons[_pid]

bool is_started, is_sent, has_job, has_copy;
byte power_loss_count, reconcile_count, restore_count;

#define HAS_SESSION (D.state == CONNECTED && holder == _pid && !is_restored)

inline set_stage(next) { D.stage = next; D.flushed_stage = next }

/* A start writes the request of a note again, unless the disk has a record. */
inline restore_request() {
#ifndef IGNORE_NOTES
	if :: D.has_note && D.stage == NONE -> set_stage(REQUESTED) :: else fi;
#endif
	D.has_note = false
}

inline release_row() {
	assert(!(has_row && has_job));
	has_row = false; is_provisional = false
}

inline start_process() {
	D.state = UNSURE; D.has_had_session = false; D.is_call_running = false; D.has_lease = false; D.is_released = false
}

inline take_lease(is_reply_lost) {
	is_sent = true; has_row = true; is_provisional = ACTIVATION_COUNT > 0;
	if
	:: is_reply_lost -> D.state = UNSURE; D.is_call_running = false; set_stage(REMOVED)
	:: else -> D.has_lease = true
	fi
}

#ifdef IGNORE_NUMBERS
#define HAS_ENDED_BY_NUMBER false
#else
#define HAS_ENDED_BY_NUMBER (is_restored && D.is_number_saved)
#endif
#ifdef RELEASE_REQUESTED
#define IS_ENDED (D.stage == REMOVED || (D.stage == REQUESTED && !D.is_call_running))
#else
#define IS_ENDED (D.stage == REMOVED)
#endif
#define IS_CLAIMED (!IS_ENDED && (D.stage != NONE || D.has_lease))

inline reconcile() {
	reconcile_count++;
	if
	:: D.has_had_session && holder != _pid -> D.state = FENCED
	:: else ->
		if
		:: has_row && IS_CLAIMED ->
			is_provisional = is_provisional && D.is_call_running;
			D.has_lease = true
		:: has_row && !IS_CLAIMED && (IS_ENDED || is_provisional || HAS_ENDED_BY_NUMBER) -> release_row()
		:: !has_row -> D.has_lease = false
		:: else -> assert(has_copy); has_replaced_pins = true; has_row = false
		fi;
		D.is_released = IS_ENDED;
		is_lease_lost = is_lease_lost || is_restored;
		is_restored = false; holder = _pid; D.state = CONNECTED; D.has_had_session = true
	fi
}

#ifdef RECORD_BEFORE_SESSION
#define MAY_RECORD true
#else
#define MAY_RECORD (D.has_had_session)
#endif
#ifdef LEASE_BEFORE_FLUSH
#define MAY_SEND (D.stage == REQUESTED)
#else
#define MAY_SEND (D.has_flushed_note || (ACTIVATION_COUNT > 0 && D.stage == NONE))
#endif
#ifdef ATTACH_BEFORE_FLUSH
#define MAY_ATTACH (D.stage == OPENING)
#else
#define MAY_ATTACH (D.flushed_stage == OPENING)
#endif
#ifdef DELETE_NOTE_BEFORE_FLUSH
#define MAY_DELETE_NOTE true
#else
#define MAY_DELETE_NOTE (D.flushed_stage != NONE)
#endif
#ifdef FINISH_ONLY_HELD
#define MAY_FINISH (D.has_lease && !is_lease_lost)
#else
#define MAY_FINISH (D.has_lease)
#endif
#ifdef DELETE_RECORD_BEFORE_RELEASE
#define MAY_DELETE_RECORD true
#else
#define MAY_DELETE_RECORD (D.is_released)
#endif

active [2] proctype daemon() {
	d_step { if :: _pid == 0 -> D.state = CONNECTED; D.has_had_session = true :: else -> D.state = STOPPED fi };
end:	do
	/* The first try. */
	:: d_step { _pid == 0 && !is_started && MAY_RECORD -> is_started = true; D.is_call_running = true;
#ifdef NUMBER_BEFORE_RECORD
		D.is_number_saved = true;
#endif
		D.stage = (ACTIVATION_COUNT > 0 -> NONE : REQUESTED); D.has_note = ACTIVATION_COUNT == 0 }
	:: d_step { D.has_flushed_note != D.has_note -> D.has_flushed_note = D.has_note }
	:: d_step { D.has_note && D.stage >= OPENING && MAY_DELETE_NOTE -> D.has_note = false }
	:: d_step { D.flushed_stage != D.stage -> D.flushed_stage = D.stage }
	/* The deletion of a later mount's record saves a number that covers this one. */
	:: d_step { D.flushed_stage != NONE -> D.is_number_saved = true }
	:: d_step { D.is_call_running && !is_sent && MAY_SEND && HAS_SESSION -> take_lease(false) }
	:: d_step { D.is_call_running && !is_sent && MAY_SEND && HAS_SESSION -> take_lease(true) }
	:: d_step { D.is_call_running && D.has_lease && D.stage < OPENING -> D.stage = OPENING }
	:: d_step { D.is_call_running && MAY_ATTACH && (ACTIVATION_COUNT == 0 || HAS_SESSION) ->
		is_provisional = false; D.is_call_running = false; has_job = true }
	/* The reconciler. */
	:: d_step { !D.is_call_running && D.stage == REQUESTED && D.state == CONNECTED ->
		if :: MAY_FINISH -> set_stage(OPENING) :: else -> set_stage(REMOVED) fi }
	:: d_step { _pid == 0 && D.stage == OPENING -> has_job = false; D.is_call_running = false; set_stage(REMOVED) }
	:: d_step { D.stage == REMOVED && !D.is_released && HAS_SESSION -> release_row(); D.is_released = true }
	:: d_step { D.stage == REMOVED && MAY_DELETE_RECORD ->
		D.is_number_saved = true; D.has_lease = false; set_stage(NONE) }
	:: d_step { (D.state == UNSURE || D.state == CONNECTED) && reconcile_count < RECONCILE_COUNT -> reconcile() }
	/* Faults. A job's changes outlast a power loss, so has_job does too. */
	:: d_step { D.state != STOPPED && power_loss_count < POWER_LOSS_COUNT ->
		power_loss_count++; D.stage = D.flushed_stage; D.has_note = D.has_flushed_note;
		restore_request(); start_process();
		assert(_pid != 0 || !has_job || D.stage == OPENING) }
	:: d_step { D.state == STOPPED -> has_copy = true; set_stage(daemons[0].flushed_stage);
		D.is_number_saved = daemons[0].is_number_saved;
		D.has_note = daemons[0].has_flushed_note; D.has_flushed_note = D.has_note; restore_request(); start_process() }
	od
}

active proctype catalog() {
end:	do
	/* Another host takes the lease, or the mount publishes a checkpoint that the copy lacks. */
	:: d_step { has_row && !is_lease_lost -> is_lease_lost = true }
	:: d_step { !has_backup && restore_count < RESTORE_COUNT -> has_backup = true; backup_has_row = has_row }
	:: d_step { has_backup && restore_count < RESTORE_COUNT ->
		restore_count++; has_row = backup_has_row; has_replaced_pins = false; is_restored = true }
	od
}
