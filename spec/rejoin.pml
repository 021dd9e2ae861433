/*
 * Raft with the rejoin check of internal/server/consensus/replica/rejoin_check.go.
 *
 * Replica 0 restarts once, on a disk that has lost its log and its vote, and perhaps its term.
 * Replicas 1 and 2 may lead.
 * Properties: a term has one leader, and committed logs form one line, so no acknowledged entry is lost or replaced.
 *
 * A log is a bit set. The leader of term t may append two entries: a write (bit 2t) and a barrier (bit 2t+1).
 * Comparing two sets as numbers is then Raft's comparison of last entries. A message takes effect at its receiver
 * and its response at the sender in one step. Winning and committing are separate steps,
 * which covers delayed responses.
 */
#ifndef REPLICA_COUNT
#define REPLICA_COUNT 3
#endif
#ifndef CAMPAIGN_COUNT
#define CAMPAIGN_COUNT 3
#endif
/*
 * Five replicas and several campaigns take minutes. Setting UNREACHABLE to 1 or 2 checks a part:
 * no leader admits replica 0, replica UNREACHABLE does not report to it, the others report in order,
 * and replica 3 receives nothing from replica UNREACHABLE.
 */
#ifndef UNREACHABLE
#define UNREACHABLE 0
#endif
#define MAJORITY (REPLICA_COUNT / 2 + 1)
#define BIT(n) (1 << (n))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define CONTAINS(a, b) (((a) & (b)) == (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef COUNT_OWN_REPORT
#define WITNESS_COUNT (MAJORITY - 1)
#else
#define WITNESS_COUNT MAJORITY
#endif
#ifdef FENCE_ONE_TERM
#define FENCE_DISTANCE 1
#else
#define FENCE_DISTANCE 2
#endif

mtype = { FOLLOWER, PRE_CANDIDATE, CANDIDATE, LEADER, BEFORE_RESTART, LEARNING_TERM, CATCHING_UP };

byte term[REPLICA_COUNT];
bool has_voted[REPLICA_COUNT];
int log[REPLICA_COUNT];
/*
 * Only replicas 1 and 2 leave the follower role.
 * supporters are pre-votes, votes, or acknowledgements of the last entry.
 */
mtype role[3];
byte supporters[3];
/* The leader holds a match index for replica 0 that its disk may no longer reach. */
bool has_match[3];
int committed;
byte campaign_count;

/* The rejoin check of replica 0. Once its log reaches the floor, CATCHING_UP behaves as the active phase. */
mtype phase = BEFORE_RESTART;
int floor;
bool can_vote;
byte reporters, highest_term, fence_term, barrier_leader;

#define TAKES_PART(r) (r != 0 || phase != LEARNING_TERM)
#ifdef IGNORE_FLOOR
#define REJOIN_ALLOWS_VOTE(r, candidate) TAKES_PART(r)
#else
#define REJOIN_ALLOWS_VOTE(r, candidate) \
	(r != 0 || (TAKES_PART(r) && (log[0] >= floor || (can_vote && log[candidate] >= floor))))
#endif
#define MAY_VOTE(r, candidate) \
	(!(supporters[candidate] & BIT(r)) && log[candidate] >= log[r] && REJOIN_ALLOWS_VOTE(r, candidate))

inline raise_term(r, new_term) {
	if
	:: new_term > term[r] ->
		term[r] = new_term; has_voted[r] = false;
		if
		:: r == 1 || r == 2 ->
			role[r] = FOLLOWER; supporters[r] = 0; has_match[r] = false;
			barrier_leader = (barrier_leader == r -> 0 : barrier_leader)
		:: else
		fi
	:: else
	fi
}

inline finish_recovery(new_term, new_floor) {
	raise_term(0, new_term);
	floor = new_floor; phase = CATCHING_UP;
	reporters = 0; highest_term = 0; fence_term = 0; barrier_leader = 0
}

/* What replica self does on its own, as a candidate or a leader. */
proctype lead(byte self) {
end:	do
	:: d_step { role[self] != PRE_CANDIDATE && campaign_count < CAMPAIGN_COUNT ->
		campaign_count++; role[self] = PRE_CANDIDATE; supporters[self] = BIT(self); has_match[self] = false;
		barrier_leader = (barrier_leader == self -> 0 : barrier_leader) }
	:: d_step { role[self] == PRE_CANDIDATE && COUNT(supporters[self]) >= MAJORITY ->
		term[self]++; has_voted[self] = true; role[self] = CANDIDATE; supporters[self] = BIT(self) }
	:: d_step { role[self] == CANDIDATE && COUNT(supporters[self]) >= MAJORITY ->
		assert(!(role[3 - self] == LEADER && term[3 - self] == term[self]));
		role[self] = LEADER; log[self] = log[self] | BIT(2 * term[self]); supporters[self] = BIT(self) }
	:: d_step { role[self] == LEADER && COUNT(supporters[self]) >= MAJORITY ->
		assert(CONTAINS(committed, log[self]) || CONTAINS(log[self], committed));
		committed = committed | log[self] }
	/* The way out of the rejoin check through a leader. */
	:: d_step { !UNREACHABLE && role[self] == LEADER && phase == LEARNING_TERM && barrier_leader == 0 &&
		reporters == 0 && fence_term == 0 ->
		barrier_leader = self; log[self] = log[self] | BIT(2 * term[self] + 1); supporters[self] = BIT(self) }
#ifdef ADMIT_BEFORE_COMMIT
	:: d_step { barrier_leader == self -> finish_recovery(term[self], log[self]) }
#else
	:: d_step { barrier_leader == self && COUNT(supporters[self]) >= MAJORITY ->
		finish_recovery(term[self], log[self]) }
#endif
	od
}

/* How replica self replies to the replica other. */
proctype follow(byte self; byte other) {
end:	do
	:: d_step { role[other] == PRE_CANDIDATE && term[self] <= term[other] && MAY_VOTE(self, other) ->
		raise_term(self, term[other]);
		supporters[other] = supporters[other] | BIT(self) }
	:: d_step { role[other] == CANDIDATE && MAY_VOTE(self, other) &&
		(term[self] < term[other] || (term[self] == term[other] && !has_voted[self])) ->
		raise_term(self, term[other]); has_voted[self] = true; supporters[other] = supporters[other] | BIT(self) }
	:: d_step { role[other] == LEADER && term[self] <= term[other] && TAKES_PART(self) ->
#ifndef KEEP_MATCH_INDEX
		has_match[other] = (self == 0 && phase != BEFORE_RESTART -> false : has_match[other]);
#endif
		/* A leader sends nothing below its match index, so this follower would be stuck for the rest of the term. */
		assert(!(self == 0 && has_match[other]) || log[0] & BIT(2 * term[other]));
		raise_term(self, term[other]);
		if :: self == 1 || self == 2 -> role[self] = FOLLOWER; supporters[self] = 0 :: else fi;
		has_voted[self] = true; log[self] = log[other]; supporters[other] = supporters[other] | BIT(self);
		has_match[other] = has_match[other] || self == 0 }
	/* A rejection carries the higher term. */
	:: d_step { role[other] != FOLLOWER && term[self] > term[other] && TAKES_PART(self) ->
		raise_term(other, term[self]) }
	od
}

/*
 * How replica self replies to the polls of a recovery without a leader:
 * first with its term, then behind the fence with its log.
 */
proctype report(byte self) {
end:	do
	:: d_step { phase == LEARNING_TERM && barrier_leader == 0 && !(reporters & BIT(self)) &&
		(!UNREACHABLE || reporters == ((BIT(self) - 2) & ~BIT(UNREACHABLE))) && COUNT(reporters) < WITNESS_COUNT ->
		reporters = reporters | BIT(self);
		if
		:: fence_term == 0 -> highest_term = MAX(highest_term, term[self])
		:: else ->
#ifndef SKIP_FENCE
			raise_term(self, fence_term);
#endif
			floor = MAX(floor, log[self])
		fi }
	od
}

inline restart(kept_term, kept_log) {
	term[0] = kept_term; has_voted[0] = false; log[0] = kept_log;
#ifdef SKIP_REJOIN_CHECK
	phase = CATCHING_UP; has_match[1] = false; has_match[2] = false
#else
	phase = LEARNING_TERM
#endif
}

proctype rejoin() {
end:	do
	:: d_step { phase == BEFORE_RESTART -> restart(0, 0) }
	:: d_step { phase == BEFORE_RESTART && !UNREACHABLE -> restart(term[0], 0) }
	:: d_step { COUNT(reporters) == WITNESS_COUNT && fence_term == 0 ->
		fence_term = highest_term + FENCE_DISTANCE; highest_term = 0; reporters = 0 }
	:: d_step { COUNT(reporters) == WITNESS_COUNT && fence_term != 0 ->
		can_vote = true; finish_recovery(fence_term, floor) }
	od
}

init {
	byte r;
	atomic {
		/* Replica 1 leads term 1, and has appended a write that nobody else has yet. */
		for (r : 0 .. REPLICA_COUNT - 1) {
			term[r] = 1; has_voted[r] = true;
			if :: r != 1 && !(r == 3 && UNREACHABLE == 1) -> run follow(r, 1) :: else fi;
			if :: r != 2 && !(r == 3 && UNREACHABLE == 2) -> run follow(r, 2) :: else fi;
			if :: r != 0 && r != UNREACHABLE -> run report(r) :: else fi
		}
		role[1] = LEADER; role[2] = FOLLOWER; log[1] = BIT(2); supporters[1] = BIT(1);
		run lead(1); run lead(2); run rejoin()
	}
}
