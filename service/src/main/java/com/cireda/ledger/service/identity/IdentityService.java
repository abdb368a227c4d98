package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.Position;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.ChangePreview;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Merges, splits and their traces. */
public final class IdentityService {
  private final Transactions transactions;
  private final BiConsumer<IdentityPlan, Proposal> splitEffects;

  /** {@code splitEffects} adds what a split means for records to its entry. */
  public IdentityService(
      Transactions transactions, BiConsumer<IdentityPlan, Proposal> splitEffects) {
    this.transactions = transactions;
    this.splitEffects = splitEffects;
  }

  public long commitChange(Principal user, IdentityChange requested) {
    return commitChange(user, requested, OptionalLong.empty());
  }

  /** Applies a merge or split once, and returns its system time, also on a resend. */
  public long commitChange(Principal user, IdentityChange requested, OptionalLong previewAsOf) {
    boolean isSplit = requested.getKind() == IdentityChange.Kind.SPLIT;
    if (isSplit || previewAsOf.isPresent()) {
      // Its plan must see every acknowledged write, which the local snapshot may lack.
      var _ = transactions.beginRead(user, OptionalLong.empty());
    }
    var original = new AtomicLong();

    Function<Snapshot, Proposal> planner =
        snapshot -> {
          IdentityChange saved =
              snapshot.catalog().getDirectory().getChange(requested.getChangeId(), snapshot.asOf());
          if (saved == null) {
            var attributed = requested.toBuilder().setUserId(user.formatActor()).build();
            IdentityPlan plan = IdentityPlan.of(snapshot, attributed);
            previewAsOf.ifPresent(time -> PreviewCheck.requireUnchanged(plan, time));
            Proposal proposal = plan.createProposal(splitEffects);
            if (isSplit && previewAsOf.isPresent()) {
              PreviewCheck.guardProposal(plan, proposal);
            }
            return proposal;
          }
          if (!toRequest(saved).equals(toRequest(requested))) {
            throw new LedgerException(
                Code.CHANGE_REUSED,
                "changeId '" + requested.getChangeId() + "' is already saved with other content");
          }
          original.set(saved.getSystemTime());
          return new Proposal();
        };
    Position position = transactions.commitPlan(user, planner);
    return original.get() == 0 ? position.systemTime() : original.get();
  }

  public AsOf<Trace> traceChange(Principal user, String changeId, PageRequest page) {
    Snapshot snapshot = transactions.beginAuditedRead(user, page.asOf(), "trace", "", changeId);
    IdentityChange change = snapshot.catalog().getDirectory().getChange(changeId, snapshot.asOf());
    if (change == null) {
      throw new LedgerException(Code.NOT_FOUND, "changeId '" + changeId + "' is unknown");
    }
    transactions.auditMembers(
        user, "trace", Stream.of(change.getFromMemberId(), change.getIntoMemberId()));
    return new Tracer(snapshot, change, page).computeTrace();
  }

  /** Returns the trace that {@code requested} would have if it were applied now. */
  public AsOf<ChangePreview> previewChange(
      Principal user, IdentityChange requested, PageRequest page) {
    Snapshot snapshot =
        transactions.beginAuditedRead(
            user, page.asOf(), "previewChange", requested.getFromMemberId(), "");
    IdentityPlan plan = IdentityPlan.of(snapshot, requested);
    IdentityChange next = plan.change().toBuilder().setSystemTime(snapshot.asOf() + 1).build();
    Member existing = snapshot.findMember(requested.getIntoMemberId());
    transactions.auditMembers(
        user,
        "previewChange",
        existing == null ? Stream.empty() : Stream.of(existing.getMemberId()));
    Member.Builder target = plan.into().toBuilder();
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.SPLIT_DEMOGRAPHICS)) {
      // Earlier engine versions moved no demographics, and a preview as of then keeps its answer.
      Demographics shared = snapshot.getMember(requested.getFromMemberId()).getDemographics();
      target.setDemographics(
          existing != null
              ? existing.getDemographics()
              : requested.hasDemographics()
                  ? requested.getDemographics()
                  : shared.toBuilder().clearDeceasedAt().build());
    }
    AsOf<Trace> trace = new Tracer(snapshot, next, page).computeTrace();
    return new AsOf<>(
        trace.asOf(),
        new ChangePreview(trace.value(), target.build(), existing != null),
        trace.nextCursor());
  }

  /** Returns a link per identifier, with an empty member id where it is unlinked. */
  public AsOf<List<Link>> lookUpLinks(
      Principal user, List<Identifier> identifiers, OptionalLong asOf) {
    String detail =
        identifiers.stream()
            .map(IdentityPlan::describeIdentifier)
            .collect(Collectors.joining(", "));
    Snapshot snapshot = transactions.beginAuditedRead(user, asOf, "lookUpIdentifiers", "", detail);
    var links = new ArrayList<Link>(identifiers.size());
    for (Identifier identifier : identifiers) {
      String memberId =
          snapshot.catalog().getDirectory().getLinkedMemberId(identifier, snapshot.asOf());
      var link = Link.newBuilder().setIdentifier(identifier);
      links.add(link.setMemberId(Objects.requireNonNullElse(memberId, "")).build());
    }
    transactions.auditMembers(user, "lookUpIdentifiers", links.stream().map(Link::getMemberId));
    return new AsOf<>(snapshot.asOf(), links);
  }

  public Page<IdentityChange> listChanges(Principal user, String prefix, PageRequest page) {
    Snapshot snapshot = transactions.beginAuditedRead(user, page.asOf(), "listChanges", "", "");
    List<IdentityChange> changes =
        snapshot
            .catalog()
            .getDirectory()
            .listChanges(prefix, page.cursor(), snapshot.asOf(), page.limit());
    transactions.auditMembers(
        user,
        "listChanges",
        changes.stream()
            .flatMap(change -> Stream.of(change.getFromMemberId(), change.getIntoMemberId())));
    return Page.ofIds(snapshot.asOf(), changes, page.limit(), IdentityChange::getChangeId);
  }

  private static IdentityChange toRequest(IdentityChange change) {
    var request = change.toBuilder().clearUserId().clearSystemTime();
    return (change.getKind() == IdentityChange.Kind.MERGE ? request.clearIdentifiers() : request)
        .build();
  }
}
