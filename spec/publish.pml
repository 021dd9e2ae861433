/*
 * Publish, Reconcile and resume: one workspace, one mount on a host, and a competing mount elsewhere.
 *
 * Requests are delayed, reordered and lost, and replies are lost. The host times out, crashes with the loss of unsynced
 * writes, and returns on a copy of its disk. The lease lapses or is taken at any moment: no clock is modelled.
 *
 * Properties:
 *   P1  a head's packs are uploaded, and a new head contains every write of the one before it;
 *   P2  once the lease has lapsed or moved, no request that was sent before becomes the head;
 *   a checkpoint that is acknowledged, or reported as rejected after a Reconcile, is what the host says it is.
 *
 * Contents are sets of writes, as bits. Nothing deletes, so a lost bit is reverted work.
 */
#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif
#ifndef PUBLISH_COUNT
#define PUBLISH_COUNT 2
#endif
#define WRITE_COUNT 2
#define RECONCILE_COUNT (FAULT_COUNT + 1)
#define RIVAL_WRITE 128
#define BIT(n) (1 << (n))
#define CONTAINS(a, b) (((a) & (b)) == (b))

mtype = { MOUNT, COMPETITOR, IMPORTER, NOBODY, WRITABLE, PUBLISHING, UNSURE, RECONCILING, FENCED, PUBLISH, RECONCILE };

/* The catalog. */
mtype holder = MOUNT;
byte epoch = 1, session = 1, head_sequence, head_contents, published_attempt;
bool is_lapsed;

/* The host: its memory, its disk, and one earlier copy of the disk. */
mtype state = WRITABLE;
byte known_epoch = 1, known_session = 1, known_sequence, layer;
byte synced_layer, synced_attempt;
byte copied_layer, copied_attempt;

/* The network holds two requests. The host waits for the reply to at most one, which awaited names from 1. */
typedef Request {
	mtype kind;
	byte sent_session, sent_epoch, attempt, parent, contents;
	bool is_uploaded;
	/* For the properties only: a lapse or a takeover, or a finished Reconcile, came after the request was sent. */
	bool is_stale, is_resolved
};
Request network[2];
byte awaited;
byte write_count, publish_count, reconcile_count, fault_count;

#define FREE_SLOT (network[0].kind == 0 -> 0 : 1)
#define HAS_FREE_SLOT (network[0].kind == 0 || network[1].kind == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/*
 * Attempt numbers grow with the session, so that two copies of one disk never use the same number for different
 * layers. With a plain counter, the second copy to return passes the comparison with a layer that lacks published work.
 */
#ifdef COUNT_ATTEMPTS_ACROSS_SESSIONS
#define NEXT_ATTEMPT (synced_attempt + 1)
#else
#define NEXT_ATTEMPT (MAX(synced_attempt, known_session * 16) + 1)
#endif

inline clear_slot(slot) {
	network[slot].kind = 0; network[slot].sent_session = 0; network[slot].sent_epoch = 0; network[slot].attempt = 0;
	network[slot].parent = 0; network[slot].contents = 0;
	network[slot].is_uploaded = false; network[slot].is_stale = false; network[slot].is_resolved = false;
	awaited = (awaited == slot + 1 -> 0 : awaited)
}

inline mark_requests_stale() {
	network[0].is_stale = network[0].kind == PUBLISH; network[1].is_stale = network[1].kind == PUBLISH
}

inline become_unsure() {
	state = UNSURE; awaited = 0; known_epoch = 0; known_session = 0; known_sequence = 0
}

active proctype host() {
end:	do
	:: d_step { state != FENCED && write_count < WRITE_COUNT -> layer = layer | BIT(write_count); write_count++ }
	:: d_step { state == WRITABLE && publish_count < PUBLISH_COUNT && HAS_FREE_SLOT ->
		publish_count++; awaited = FREE_SLOT + 1; state = PUBLISHING;
		synced_attempt = NEXT_ATTEMPT;
#ifndef SKIP_LAYER_SYNC
		synced_layer = layer;
#endif
#ifndef PUBLISH_BEFORE_UPLOAD
		network[awaited - 1].is_uploaded = true;
#endif
		network[awaited - 1].kind = PUBLISH; network[awaited - 1].sent_session = known_session;
		network[awaited - 1].sent_epoch = known_epoch; network[awaited - 1].attempt = synced_attempt;
		network[awaited - 1].parent = known_sequence; network[awaited - 1].contents = layer }
	/* A checkpoint with no changes acknowledges the head that the host knows. ConfirmLease is this condition. */
	:: d_step { state == WRITABLE && holder == MOUNT && !is_lapsed && session == known_session ->
		assert(known_sequence == head_sequence && CONTAINS(layer, head_contents)) }
	/* The host learns the current session from a renewal. */
	:: d_step { state == UNSURE && reconcile_count < RECONCILE_COUNT && HAS_FREE_SLOT ->
		reconcile_count++; awaited = FREE_SLOT + 1; state = RECONCILING;
		network[awaited - 1].kind = RECONCILE; network[awaited - 1].sent_session = session;
		network[awaited - 1].attempt = synced_attempt }
	:: d_step { copied_layer = synced_layer; copied_attempt = synced_attempt }
	:: d_step { state != FENCED && state != UNSURE && fault_count < FAULT_COUNT -> fault_count++; become_unsure() }
	:: d_step { state != FENCED && fault_count < FAULT_COUNT -> fault_count++; become_unsure(); layer = synced_layer }
	/* The disk and its copy change places. */
	:: d_step { state != FENCED && fault_count < FAULT_COUNT -> fault_count++;
		become_unsure();
		layer = copied_layer; copied_layer = synced_layer; synced_layer = layer;
		known_sequence = copied_attempt; copied_attempt = synced_attempt; synced_attempt = known_sequence;
		known_sequence = 0 }
	od
}

#ifdef SKIP_SESSION_CHECK
#define SESSION_IS_CURRENT true
#else
#define SESSION_IS_CURRENT (network[slot].sent_session == session)
#endif
#ifdef SKIP_EPOCH_CHECK
#define LEASE_IS_CURRENT (!is_lapsed)
#else
#ifdef SKIP_LAPSE_CHECK
#define LEASE_IS_CURRENT (network[slot].sent_epoch == epoch)
#else
#define LEASE_IS_CURRENT (network[slot].sent_epoch == epoch && !is_lapsed)
#endif
#endif
#ifdef SKIP_OLD_DISK_CHECK
#define DISK_IS_CURRENT true
#else
#define DISK_IS_CURRENT (published_attempt <= network[slot].attempt)
#endif
#ifdef RESUME_AFTER_RIVAL
#define NOBODY_TOOK_IT (holder != COMPETITOR)
#else
#define NOBODY_TOOK_IT (holder == MOUNT || holder == IMPORTER)
#endif
#ifdef RECONCILE_WITHOUT_COMPARE
#define RECONCILE_IS_CURRENT true
#else
#define RECONCILE_IS_CURRENT (network[slot].sent_session == session)
#endif

/* A reply arrives at once if the host still waits for it. A lost reply is a timeout before the delivery. */
active [2] proctype deliver() {
	byte slot = _pid - 1;
end:	do
	:: d_step { network[slot].kind != 0 && awaited != slot + 1 -> clear_slot(slot) }
	:: d_step { network[slot].kind == PUBLISH ->
		if
		:: SESSION_IS_CURRENT && LEASE_IS_CURRENT && network[slot].parent == head_sequence &&
			network[slot].attempt > published_attempt ->
			assert(network[slot].is_uploaded && CONTAINS(network[slot].contents, head_contents));
			assert(!network[slot].is_stale && !network[slot].is_resolved);
			head_sequence++; head_contents = network[slot].contents; published_attempt = network[slot].attempt;
			if :: awaited == slot + 1 -> known_sequence = head_sequence; state = WRITABLE :: else fi
		:: else -> if :: awaited == slot + 1 -> become_unsure() :: else fi
		fi;
		clear_slot(slot) }
	:: d_step { network[slot].kind == RECONCILE ->
		if
		:: RECONCILE_IS_CURRENT ->
			/* An obsolete claim must not decide over a mount that a later Reconcile has confirmed. */
			assert(state != WRITABLE && state != PUBLISHING);
			session++;
			network[1 - slot].is_resolved = network[1 - slot].kind == PUBLISH;
			if
			:: NOBODY_TOOK_IT && DISK_IS_CURRENT ->
				epoch = epoch + (is_lapsed || holder != MOUNT); is_lapsed = false; holder = MOUNT;
				if
				:: awaited == slot + 1 ->
					state = WRITABLE; known_session = session; known_epoch = epoch; known_sequence = head_sequence
				:: else
				fi
			:: else ->
				holder = (holder == MOUNT -> NOBODY : (holder == IMPORTER -> COMPETITOR : holder));
				state = (awaited == slot + 1 -> FENCED : state)
			fi
		:: else -> if :: awaited == slot + 1 -> become_unsure() :: else fi
		fi;
		clear_slot(slot) }
	od
}

#ifdef RECLAIM_AFTER_IMPORT
#define HOLDER_AFTER_IMPORT IMPORTER
#else
#define HOLDER_AFTER_IMPORT NOBODY
#endif

/*
 * The service logs one lapse. Then an import takes the expired lease, which the mount may reclaim until the import has
 * published. Or the competitor mounts once, by force or not, and may publish before it unmounts.
 */
active proctype interfere() {
	if
	:: d_step { holder == MOUNT -> is_lapsed = true; mark_requests_stale() }
	:: skip
	fi;
	if
	:: d_step { holder == MOUNT && is_lapsed -> holder = IMPORTER; epoch++; is_lapsed = false; mark_requests_stale() };
end:		d_step { holder == IMPORTER ->
			head_sequence++; head_contents = head_contents | RIVAL_WRITE; holder = HOLDER_AFTER_IMPORT }
	:: d_step { holder = COMPETITOR; epoch++; is_lapsed = false; mark_requests_stale() };
		if
		:: d_step { head_sequence++; head_contents = head_contents | RIVAL_WRITE }
		:: skip
		fi;
		holder = NOBODY
	fi
}
