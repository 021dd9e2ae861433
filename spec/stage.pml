/*
 * Staging of small packs on the servers' disks, while the store is slow or down.
 *
 * Checkpoint 0 and its pack are in the store. One mount makes checkpoint c with the new pack c, and may keep its
 * parent's packs. It PUTs key 0 of the pack and stages the pack at the same time, and publishes after either.
 * The leader flushes a staged pack under the keys from 1 on. A PUT in doubt may make its key visible and may then
 * destroy it, whoever else wrote that key. The workspace has keep_last 1.
 *
 * A server returns on an old or empty disk only while all servers report that they are repaired. Server 0 may be
 * removed, and replaced by an empty one. The catalog may revert to a saved state: by a recovery, which keeps some
 * copies of the last server, or by the restore of a backup, which keeps none.
 *
 * Properties:
 *   - Every pack of a held checkpoint is in the store or on a member, and a reader of both finds it.
 *   - Every pack of a checkpoint that may become a base is in the store, under a key that a reader tries. That is the
 *     rule for a host that copies no staged pack; inherit.pml has the others.
 *   - A restore loses no pack. A recovery loses only packs whose copy it did not keep, and ends with a complete head.
 *
 * The product of all bounds is too large, so the test varies the servers' faults and the store's separately.
 * CHECKPOINT_COUNT is at most 2, REMOVAL_COUNT at most 1, and FLUSH_COUNT * (RECOVERY_COUNT + 1) at most 7.
 */
#ifndef SERVER_COUNT
#define SERVER_COUNT 1
#endif
#ifndef CHECKPOINT_COUNT
#define CHECKPOINT_COUNT 2
#endif
/* The flush numbers of one pack in one generation. */
#ifndef FLUSH_COUNT
#define FLUSH_COUNT 1
#endif
#ifndef DISK_LOSS_COUNT
#define DISK_LOSS_COUNT 0
#endif
#ifndef REMOVAL_COUNT
#define REMOVAL_COUNT 0
#endif
#ifndef RECOVERY_COUNT
#define RECOVERY_COUNT 1
#endif

#define BIT(n) (1 << (n))
#define CONTAINS(a, b) (((a) & (b)) == (b))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define UNION(f) (f(0) | f(1) | f(2))
#define ALL_SERVERS (BIT(SERVER_COUNT) - 1)
#define SURVIVOR (SERVER_COUNT - 1)
#define KEYS_OF_GENERATION(g) ((BIT(FLUSH_COUNT) - 1) << ((g) * FLUSH_COUNT + 1))

/* The rows that a recovery or restore reverts. registered, staged and lost are sets of packs. */
typedef Catalog {
	byte head, registered, staged, lost;
	byte flush_count[3];
	/* The key that the record of each pack named. Only a mutant needs it. */
	byte recorded_key[3];
	/* The key numbers that a reader tries. */
	byte known_keys
}
Catalog catalog, saved;
hidden Catalog empty_catalog;
byte reach[3];
byte generation;

/* The catalog's row for each server. A number is never used twice, and 0 is none. */
byte incarnation[SERVER_COUNT];
byte members = ALL_SERVERS, retired;

/* The servers. copies and to_repair are sets of packs, and the others are sets of servers. */
byte copies[SERVER_COUNT], to_repair[SERVER_COUNT];
byte unregistered, unrepaired;
/* Server 0 has not registered since the last recovery. */
bool is_unused;
byte disk_loss_count;

/* The store: for each pack, the key numbers that a GET finds, and those with an unfinished PUT. */
byte visible[3], in_doubt[3];

/* The host. receipt holds the incarnation under which each server synced the pack that is not published yet. */
bool has_lease = true;
byte receipt[SERVER_COUNT];
bool is_put_sent;
byte acknowledged_packs;

/* The leader's flush, and its removal of server 0. */
byte flush_pack, flush_key;
bool is_flush_acknowledged;
byte removal_owed, removal_reports, removal_count;

/* The saved state. may_be_lost is the set of packs that a recovery may lose. */
bool is_saved, is_backup_complete;
byte saved_copies, may_be_lost;

/* The leader's search for a pack that it inherited, and the members that have replied that they lack it. */
byte searched_pack, search_misses;

/* A reader of both locations that has missed read_pack in the first one. */
byte read_pack;

hidden byte i, count;

#define NEXT_PACK (catalog.head + 1)
#define IS_WRITING (has_lease && catalog.head < CHECKPOINT_COUNT)
#define COPIES_IF(s) ((s) < SERVER_COUNT && members & BIT(s) -> copies[(s) % SERVER_COUNT] : 0)
#define ON_SERVERS (UNION(COPIES_IF) | COPIES_IF(3) | COPIES_IF(4))
#define STORED_IF(p) (visible[p] & catalog.known_keys -> BIT(p) : 0)
#define IN_STORE UNION(STORED_IF)

/* A checkpoint is complete if neither it nor an earlier one has a pack that the store may lack. */
#define IS_COMPLETE(c) (((catalog.staged | catalog.lost) & (BIT((c) + 1) - 1)) == 0)
#ifdef COLLECT_LAST_COMPLETE
#define IS_HELD(c) ((c) == catalog.head || ((c) < catalog.head && !IS_COMPLETE(c)))
#else
#define IS_HELD(c) ((c) == catalog.head || ((c) < catalog.head && !IS_COMPLETE((c) + 1)))
#endif
#define HELD_IF(c) (IS_HELD(c) -> reach[c] : 0)
#define HELD_PACKS UNION(HELD_IF)

#ifdef BUILD_ON_STAGED
#define MAY_BE_BASE(c) true
#else
#ifdef CHECK_OWN_PACK_ONLY
#define MAY_BE_BASE(c) (((catalog.staged | catalog.lost) & BIT(c)) == 0)
#else
#define MAY_BE_BASE(c) IS_COMPLETE(c)
#endif
#endif

inline copy_catalog(target, source) {
	target.head = source.head; target.registered = source.registered;
	target.staged = source.staged; target.lost = source.lost; target.known_keys = source.known_keys;
	for (i : 0 .. 2) { target.flush_count[i] = source.flush_count[i]; target.recorded_key[i] = source.recorded_key[i] }
}

inline clear_receipts() {
	for (i : 0 .. SERVER_COUNT - 1) { receipt[i] = 0 }
	skip /* A d_step cannot end with a loop. */
}

inline clear_flush() { flush_pack = 0; flush_key = 0; is_flush_acknowledged = false }
inline clear_search() { searched_pack = 0; search_misses = 0 }

inline record_stored(pack, key) {
	if
	:: catalog.staged & BIT(pack) ->
		catalog.staged = catalog.staged & ~BIT(pack); catalog.flush_count[pack] = 0;
		may_be_lost = may_be_lost & ~BIT(pack);
		acknowledged_packs = acknowledged_packs & ~BIT(pack);
#ifdef DELETE_SURPLUS_KEYS
		catalog.recorded_key[pack] = key
#endif
	:: else
	fi
}

inline append_checkpoint(kept_packs, is_staged) {
	reach[NEXT_PACK] = BIT(NEXT_PACK) | kept_packs;
	catalog.head++;
	catalog.registered = catalog.registered | BIT(catalog.head);
	catalog.staged = catalog.staged | (is_staged) << catalog.head;
	acknowledged_packs = acknowledged_packs & catalog.staged; is_put_sent = false;
	clear_receipts()
}

#ifdef SKIP_INCARNATION_CHECK
#define IS_CURRENT(s) (receipt[s] != 0)
#else
#define IS_CURRENT(s) (receipt[s] != 0 && receipt[s] == incarnation[s])
#endif
#ifdef COUNT_RETIRED_SERVER
#define COUNTED_SERVERS ALL_SERVERS
#else
#define COUNTED_SERVERS (~retired)
#endif
#define HOLDER_IF(s) ((s) < SERVER_COUNT && IS_CURRENT((s) % SERVER_COUNT) -> BIT(s) : 0)
#define HOLDERS ((UNION(HOLDER_IF) | HOLDER_IF(3) | HOLDER_IF(4)) & COUNTED_SERVERS)
#ifdef PUBLISH_WITH_MINORITY
#define HAS_HOLDERS (SIZE(HOLDERS) >= SIZE(members) / 2)
#else
#define HAS_HOLDERS (SIZE(HOLDERS) > SIZE(members) / 2)
#endif

/* A request is delayed without bound, so the catalog may apply it at any time after the receipts. */
proctype host() {
end:	do
	:: d_step { IS_WRITING && !is_put_sent ->
		is_put_sent = true; in_doubt[NEXT_PACK] = in_doubt[NEXT_PACK] | 1 }
	:: d_step { IS_WRITING && !is_put_sent ->
		is_put_sent = true; visible[NEXT_PACK] = visible[NEXT_PACK] | 1;
		acknowledged_packs = acknowledged_packs | BIT(NEXT_PACK) }
	:: d_step { IS_WRITING && acknowledged_packs & BIT(NEXT_PACK) -> append_checkpoint(0, 0) }
	:: d_step { IS_WRITING && acknowledged_packs & BIT(NEXT_PACK) -> append_checkpoint(reach[catalog.head], 0) }
	:: d_step { IS_WRITING && HAS_HOLDERS -> append_checkpoint(0, 1) }
	:: d_step { IS_WRITING && HAS_HOLDERS -> append_checkpoint(reach[catalog.head], 1) }
	:: d_step { acknowledged_packs & catalog.staged & BIT(1) -> record_stored(1, 0) }
	:: d_step { acknowledged_packs & catalog.staged & BIT(2) -> record_stored(2, 0) }
	od
}

#ifdef DROP_UNPUBLISHED
#define MAY_DROP(p) (!(catalog.staged & BIT(p)))
#else
#ifdef DROP_BEFORE_RECORD
#define MAY_DROP(p) ((p) <= catalog.head && (!(catalog.staged & BIT(p)) || flush_pack == (p)))
#else
#define MAY_DROP(p) (((p) <= catalog.head || !has_lease) && !(catalog.staged & BIT(p)))
#endif
#endif
#define DROPPABLE_IF(p) (MAY_DROP(p) -> BIT(p) : 0)
#define CAN_FETCH(p) (catalog.staged & ~copies[self] & (ON_SERVERS | IN_STORE) & BIT(p))

proctype server(byte self) {
end:	do
	/* A removed server may not learn of its removal, so it goes on staging. */
	:: d_step { IS_WRITING && !(unregistered & BIT(self)) ->
		copies[self] = copies[self] | BIT(NEXT_PACK); receipt[self] = incarnation[self] }
	:: d_step { copies[self] & UNION(DROPPABLE_IF) -> copies[self] = copies[self] & ~UNION(DROPPABLE_IF) }
	:: d_step { CAN_FETCH(1) -> copies[self] = copies[self] | BIT(1) }
	:: d_step { CAN_FETCH(2) -> copies[self] = copies[self] | BIT(2) }
	/* The worst old disk has no copy of a staged pack. */
	:: d_step { disk_loss_count < DISK_LOSS_COUNT && (unrepaired & members) == 0 && members & BIT(self) ->
		disk_loss_count++; copies[self] = 0;
#ifndef KEEP_INCARNATION_ON_DISK
		unregistered = unregistered | BIT(self); unrepaired = unrepaired | BIT(self);
#endif
#ifdef REPAIR_FROM_OLD_VIEW
		to_repair[self] = catalog.staged
#endif
	}
	:: d_step { unregistered & BIT(self) ->
		unregistered = unregistered & ~BIT(self); incarnation[self]++; is_unused = is_unused && self != 0;
#ifndef SEARCH_ACROSS_INCARNATIONS
		/* The catalog rejects the result of a search that began before this registration. */
		clear_search();
#endif
#ifndef REPAIR_FROM_OLD_VIEW
		to_repair[self] = catalog.staged;
#endif
#ifdef SKIP_REPAIR
		to_repair[self] = 0
#endif
	}
	:: d_step { unrepaired & ~unregistered & BIT(self) && CONTAINS(copies[self], to_repair[self] & catalog.staged) ->
		unrepaired = unrepaired & ~BIT(self); to_repair[self] = 0 }
	:: d_step { searched_pack != 0 && members & ~unregistered & BIT(self) && !(copies[self] & BIT(searched_pack)) ->
		search_misses = search_misses | BIT(self) }
	:: d_step { retired & members && self != 0 && CONTAINS(copies[self], removal_owed & catalog.staged) ->
		removal_reports = removal_reports | BIT(self) }
	od
}

#ifdef REMOVE_BEFORE_REPAIR
#define MAY_REMOVE true
#else
/* A server that has not registered since a recovery has given no receipt that counts. */
#define MAY_REMOVE (SIZE(removal_reports) > (SIZE(members) - 1) / 2 || is_unused)
#endif

proctype membership() {
	d_step { removal_count < REMOVAL_COUNT -> removal_count++; retired = 1; removal_owed = catalog.staged }
	d_step { MAY_REMOVE -> members = members & ~1; removal_owed = 0; removal_reports = 0 }
	/* The replacement has another name, so no receipt of the removed server counts for it. */
	d_step {
		members = members | 1; retired = 0; copies[0] = 0; receipt[0] = 0; to_repair[0] = 0;
		unregistered = unregistered | 1; unrepaired = unrepaired | 1 }
}

#ifdef REUSE_NUMBERS_AFTER_RECOVERY
#define KEY_BASE 0
#else
#define KEY_BASE (generation * FLUSH_COUNT)
#endif
#define CAN_FLUSH(p) (flush_pack == 0 && catalog.staged & ON_SERVERS & BIT(p) && catalog.flush_count[p] < FLUSH_COUNT)

inline begin_flush(pack) {
	flush_pack = pack; flush_key = KEY_BASE + catalog.flush_count[pack] + 1;
#ifdef FLUSH_TO_HOST_KEY
	flush_key--;
#endif
#ifndef SKIP_NUMBER_COMMIT
	catalog.flush_count[pack]++
#endif
}

/* The PUT of a deposed leader is one in doubt. */
proctype flusher() {
end:	do
	:: d_step { CAN_FLUSH(1) -> begin_flush(1) }
	:: d_step { CAN_FLUSH(2) -> begin_flush(2) }
	:: d_step { flush_pack != 0 && !is_flush_acknowledged ->
		visible[flush_pack] = visible[flush_pack] | BIT(flush_key); is_flush_acknowledged = true }
	:: d_step { flush_pack != 0 && !is_flush_acknowledged ->
		in_doubt[flush_pack] = in_doubt[flush_pack] | BIT(flush_key); clear_flush() }
	:: d_step { is_flush_acknowledged -> record_stored(flush_pack, flush_key); clear_flush() }
	:: d_step { is_flush_acknowledged -> clear_flush() }
#ifdef TRUST_VISIBLE_KEY
	:: d_step { catalog.staged & IN_STORE & BIT(1) -> record_stored(1, 0) }
#endif
	od
}

/* All PUTs in doubt of one pack advance together, since only the presence of any key matters. */
proctype store(byte pack) {
end:	do
	:: d_step { in_doubt[pack] & ~visible[pack] -> visible[pack] = visible[pack] | in_doubt[pack] }
	:: d_step { in_doubt[pack] != 0 -> visible[pack] = visible[pack] & ~in_doubt[pack]; in_doubt[pack] = 0 }
	/* The collector. What it deletes after the saved state is the audit's subject, so it stops there. */
	:: d_step { !is_saved && catalog.registered & ~HELD_PACKS & BIT(pack) ->
		visible[pack] = 0; catalog.registered = catalog.registered & ~BIT(pack);
		catalog.staged = catalog.staged & ~BIT(pack) }
#ifdef DELETE_SURPLUS_KEYS
	:: d_step { catalog.registered & ~catalog.staged & BIT(pack) ->
		visible[pack] = visible[pack] & BIT(catalog.recorded_key[pack]) }
#endif
	od
}

#ifdef BACK_UP_BEFORE_FLUSH
#define IS_BACKUP_FLUSHED true
#else
#define IS_BACKUP_FLUSHED ((saved.staged & catalog.staged) == 0)
#endif
#define CAN_SEARCH(p) (generation > 0 && searched_pack == 0 && catalog.staged & BIT(p))
#define IS_INTACT(c) (IS_HELD(c) && CONTAINS(IN_STORE, reach[c]) && CONTAINS(catalog.registered, reach[c]))

inline start_generation(surviving_copies) {
	generation++; copy_catalog(catalog, saved);
	catalog.flush_count[1] = 0; catalog.flush_count[2] = 0;
#ifndef IGNORE_RECOVERY_KEYS
	catalog.known_keys = catalog.known_keys | KEYS_OF_GENERATION(generation);
#endif
	for (i : 0 .. SERVER_COUNT - 1) { copies[i] = 0; to_repair[i] = 0 }
	copies[SURVIVOR] = surviving_copies; may_be_lost = catalog.staged & ~(surviving_copies);
	has_lease = false; is_put_sent = false; acknowledged_packs = 0;
	/* Registration and repair are as after a disk loss, so they matter only if one can follow. */
	unregistered = (disk_loss_count < DISK_LOSS_COUNT -> ALL_SERVERS : 0); unrepaired = unregistered;
	is_unused = REMOVAL_COUNT > 0 && unregistered != 0;
	clear_receipts(); clear_flush(); clear_search();
	if
	:: generation == RECOVERY_COUNT -> copy_catalog(saved, empty_catalog); saved_copies = 0; is_backup_complete = false
	:: else
	fi
}

inline record_lost(pack) {
	assert(may_be_lost & BIT(pack));
	catalog.staged = catalog.staged & ~BIT(pack); catalog.registered = catalog.registered & ~BIT(pack);
	catalog.lost = catalog.lost | BIT(pack)
}

proctype recovery() {
end:	do
	:: d_step { RECOVERY_COUNT > 0 && !is_saved && read_pack == 0 && catalog.staged != 0 ->
		is_saved = true; copy_catalog(saved, catalog); saved_copies = copies[SURVIVOR] & catalog.staged }
	:: d_step { is_saved && generation == 0 && IS_BACKUP_FLUSHED -> is_backup_complete = true }
	:: d_step { is_backup_complete && generation < RECOVERY_COUNT -> start_generation(0); may_be_lost = 0 }
	:: d_step { is_saved && generation < RECOVERY_COUNT -> start_generation(saved_copies) }
	:: d_step { is_saved && generation < RECOVERY_COUNT -> start_generation(saved_copies & BIT(1)) }
	:: d_step { is_saved && generation < RECOVERY_COUNT -> start_generation(saved_copies & BIT(2)) }
	:: d_step { CAN_SEARCH(1) -> searched_pack = 1 }
	:: d_step { CAN_SEARCH(2) -> searched_pack = 2 }
	:: d_step { search_misses == members && catalog.staged & ~IN_STORE & BIT(searched_pack) ->
		record_lost(searched_pack); clear_search() }
	:: d_step { searched_pack != 0 -> clear_search() }
	/* The audit runs once the workspace has no staged pack. */
	:: d_step { catalog.lost != 0 && catalog.staged == 0 ->
#ifndef SKIP_ROLLBACK
		count = (IS_INTACT(2) -> 2 : (IS_INTACT(1) -> 1 : 0));
		assert(IS_INTACT(count));
		catalog.head = count;
#endif
		catalog.lost = 0; may_be_lost = 0 }
	od
}

#ifdef READ_STORE_FIRST
#define FIRST_LOCATION IN_STORE
#define SECOND_LOCATION ON_SERVERS
#else
#define FIRST_LOCATION ON_SERVERS
#define SECOND_LOCATION IN_STORE
#endif
#define IS_READ_MISSED(p) (read_pack == 0 && !is_saved && HELD_PACKS & ~FIRST_LOCATION & BIT(p))
#define BASE_IF(c) (IS_HELD(c) && MAY_BE_BASE(c) -> reach[c] : 0)

/* The reader stands for verify, the collector's trace, and the writing host's next checkpoint. */
proctype observer() {
end:	do
	:: d_step { IS_READ_MISSED(1) -> read_pack = 1 }
	:: d_step { read_pack != 0 -> assert((SECOND_LOCATION | ~HELD_PACKS) & BIT(read_pack)); read_pack = 0 }
	:: d_step {
		assert(CONTAINS(IN_STORE | ON_SERVERS | may_be_lost, HELD_PACKS));
		assert(CONTAINS(IN_STORE, UNION(BASE_IF))) }
	od
}

init {
	atomic {
		reach[0] = 1; visible[0] = 1; catalog.registered = 1; catalog.known_keys = 1;
#ifndef READ_HOST_KEY_ONLY
		catalog.known_keys = 1 | KEYS_OF_GENERATION(0);
#endif
		for (i : 0 .. SERVER_COUNT - 1) { incarnation[i] = 1; run server(i) }
		for (i : 0 .. CHECKPOINT_COUNT) { run store(i) }
		run host(); run membership(); run flusher(); run recovery(); run observer()
	}
}
