package com.cireda.ledger.service.matching;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.matching.MemberQuery;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MatchCounts;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.identity.IdentityPlan;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.MatchCandidate;
import com.cireda.ledger.service.view.MatchPreview;
import com.cireda.ledger.service.view.Page;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What a steward reads before a decision. */
public final class CandidateService {
  private static final long MAX_AWAITED_LAG_MICROS = TimeUnit.SECONDS.toMicros(2);

  private final Transactions transactions;

  public CandidateService(Transactions transactions) {
    this.transactions = transactions;
  }

  /** The audit record omits the query, which describes a person who may be no member. */
  public Page<Member> searchMembers(
      Principal user, MemberQuery query, String idPrefix, PageRequest page) {
    Snapshot snapshot = transactions.beginAuditedRead(user, page.asOf(), "searchMembers", "", "");
    Page<Member> members = new MemberSearch(snapshot, query, idPrefix, page).readPage();
    transactions.auditMembers(
        user, "searchMembers", members.items().stream().map(Member::getMemberId));
    return members;
  }

  public Page<MatchCandidate> listCandidates(
      Principal user, CandidateFilter filter, PageRequest page) {
    Snapshot snapshot =
        catchUp(
            transactions.beginAuditedRead(
                user, page.asOf(), "listCandidates", filter.memberId(), filter.sourceId()),
            page.asOf());
    if (!filter.sourceId().isEmpty()) {
      snapshot.getSource(filter.sourceId());
    }
    Page<MatchCandidate> candidates = new CandidatePager(snapshot, filter, page).readPage();
    transactions.auditMembers(
        user, "listCandidates", candidates.items().stream().flatMap(CandidateService::streamIds));
    return candidates;
  }

  private static Stream<String> streamIds(MatchCandidate candidate) {
    return candidate instanceof MatchCandidate.Duplicate duplicate
        ? Stream.of(duplicate.member().getMemberId(), duplicate.otherMember().getMemberId())
        : Stream.of(candidate.member().getMemberId());
  }

  /**
   * Counts the unlinked patients with facts who are possibly this member, and so flag nobody. The
   * caller has audited the read of {@code member}.
   */
  public long countPossiblePatients(Principal user, Member member, long asOf) {
    Snapshot snapshot = transactions.beginRead(user, OptionalLong.of(asOf));
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.MATCH_POLICY_2)
        || !member.getMergedInto().isEmpty()) {
      return 0;
    }
    var finder = new CandidateFinder(snapshot);
    return finder.listCandidates(finder.readIdentity(member.getMemberId())).stream()
        .filter(candidate -> candidate.hasFacts() && candidate.getGrade() == MatchGrade.POSSIBLE)
        .count();
  }

  /** Returns the counts by source id. */
  public AsOf<SortedMap<String, MatchCounts>> getCounts(Principal user, OptionalLong asOf) {
    Snapshot snapshot = catchUp(transactions.beginRead(user, asOf), asOf);
    var counts = new TreeMap<String, MatchCounts>();
    for (String sourceId : snapshot.getEnvironment().sources().keySet()) {
      counts.put(
          sourceId,
          snapshot.catalog().getMatchIndexes().getGrades().getCounts(sourceId, snapshot.asOf()));
    }
    return new AsOf<>(snapshot.asOf(), counts);
  }

  public AsOf<MatchPreview> previewLink(
      Principal user, String memberId, Identifier identifier, OptionalLong asOf) {
    String detail = IdentityPlan.describeIdentifier(identifier);
    Snapshot snapshot = transactions.beginAuditedRead(user, asOf, "previewLink", memberId, detail);
    return new AsOf<>(
        snapshot.asOf(), new MatchPreviewer(snapshot).previewLink(memberId, identifier));
  }

  public AsOf<MatchPreview> previewMerge(
      Principal user, String fromMemberId, String intoMemberId, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginAuditedRead(user, asOf, "previewMerge", intoMemberId, "");
    MatchPreview preview = new MatchPreviewer(snapshot).previewMerge(fromMemberId, intoMemberId);
    transactions.auditMembers(user, "previewMerge", Stream.of(fromMemberId));
    return new AsOf<>(snapshot.asOf(), preview);
  }

  /** Waits for the tasks up to {@code systemTime}, unless the matcher has a backlog. */
  public void awaitMatcher(long systemTime) {
    try {
      var _ = awaitMatcher(transactions.getLocalSnapshot(), systemTime);
    } catch (LedgerException _) {
      // The caller's write is committed, and the matcher completes its tasks in any case.
    }
  }

  private Snapshot catchUp(Snapshot snapshot, OptionalLong asOf) {
    return asOf.isPresent() ? snapshot : awaitMatcher(snapshot, snapshot.asOf());
  }

  private Snapshot awaitMatcher(Snapshot first, long systemTime) {
    Snapshot snapshot = first;
    while (true) {
      long oldestTime =
          snapshot.catalog().getMatchIndexes().getQueue().findOldestTime().orElse(Long.MAX_VALUE);
      // The store may be ahead of the catalog's published position.
      long completedAt = snapshot.catalog().getMatchIndexes().getQueue().getCompletionTime();
      if (snapshot.asOf() >= Math.max(systemTime, completedAt)
          && (oldestTime > systemTime || snapshot.asOf() - oldestTime > MAX_AWAITED_LAG_MICROS)) {
        return snapshot;
      }
      snapshot.cluster().awaitCatalog(snapshot.index() + 1);
      snapshot = transactions.getLocalSnapshot();
    }
  }
}
