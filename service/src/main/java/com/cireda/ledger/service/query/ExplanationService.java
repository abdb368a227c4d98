package com.cireda.ledger.service.query;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Credentials;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.event.Recommendations;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Withdrawal;
import com.cireda.ledger.service.advice.AdviceAssembler;
import com.cireda.ledger.service.advice.PackageCharts;
import com.cireda.ledger.service.devices.DeviceSyncs;
import com.cireda.ledger.service.paging.MemberLists;
import com.cireda.ledger.service.paging.OrderedRows;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.paging.SectionPager;
import com.cireda.ledger.service.paging.TimeRange;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Changes;
import com.cireda.ledger.service.view.IssuedPackage;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.Page;
import com.cireda.ledger.service.view.StoredPackage;
import com.cireda.ledger.service.view.VersionView;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers what a device was shown, why a version exists, and what changed between two times. */
public final class ExplanationService {
  private final Transactions transactions;

  public ExplanationService(Transactions transactions) {
    this.transactions = transactions;
  }

  /**
   * Lists the packages that devices received for the member; any clinician's if that id is empty.
   */
  public Page<IssuedPackage> listPackages(
      Principal user, String memberId, String clinicianId, TimeRange range, PageRequest page) {
    Snapshot snapshot = transactions.beginMemberRead(user, page.asOf(), "listPackages", memberId);
    return MemberLists.readEventPage(
        OrderedRows.ofEvents(snapshot, MemberLists.listMemberIds(snapshot, memberId)),
        memberId,
        page,
        range,
        (eventMemberId, event) ->
            event.hasIssuedPackage()
                    && (clinicianId.isEmpty()
                        || clinicianId.equals(getClinicianId(snapshot, event)))
                ? List.of(
                    new IssuedPackage(
                        eventMemberId.equals(memberId) ? "" : eventMemberId,
                        event.getIssuedPackage().getPackageId(),
                        event.getSystemTime(),
                        event.getDeviceId(),
                        getClinicianId(snapshot, event)))
                : List.of());
  }

  public AsOf<StoredPackage> getPackage(
      Principal user, String memberId, String packageId, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginMemberRead(user, asOf, "readPackage", memberId);
    return readPackage(
        snapshot,
        memberId,
        packageId,
        (id, event) -> assemblePackage(snapshot, id, event, event.getSystemTime()));
  }

  /**
   * Returns the package as its last renewal presented it, if there is one.
   *
   * @param hasSameContent the test on which a gateway releases a renewal of the first argument
   */
  public AsOf<Optional<PackageView>> getRenewal(
      Principal user,
      String memberId,
      String packageId,
      OptionalLong asOf,
      BiPredicate<PackageView, PackageView> hasSameContent) {
    Snapshot snapshot = transactions.beginMemberRead(user, asOf, "readPackage", memberId);
    return new AsOf<>(
        snapshot.asOf(),
        readPackage(
            snapshot,
            memberId,
            packageId,
            (id, issue) -> findRenewal(snapshot, id, issue, hasSameContent)));
  }

  private static Optional<PackageView> findRenewal(
      Snapshot snapshot,
      String memberId,
      MemberEvent issue,
      BiPredicate<PackageView, PackageView> hasSameContent) {
    LongFunction<StoredPackage> reader =
        time ->
            assemblePackage(
                    snapshot,
                    memberId,
                    issue.toBuilder().setState(snapshot.rewindTo(time).readState(memberId)).build(),
                    time)
                .value();
    Supplier<PackageView> issued =
        Suppliers.memoize(() -> reader.apply(issue.getSystemTime()).view());
    Credentials credentials = snapshot.catalog().getCredentials();
    int generation = credentials.getSigningKeys(issue.getSystemTime()).getGeneration();
    long renewedAt =
        DeviceSyncs.findLastRenewal(
            snapshot,
            memberId,
            issue,
            time ->
                !snapshot.getEnvironment().isEnabled(EngineFeature.VERIFIED_PACKAGE_HISTORY)
                    || (credentials.getSigningKeys(time).getGeneration() == generation
                        && hasSameContent.test(issued.get(), reader.apply(time).view())));
    return renewedAt == 0 ? Optional.empty() : Optional.of(reader.apply(renewedAt).view());
  }

  private static <T> T readPackage(
      Snapshot snapshot,
      String memberId,
      String packageId,
      BiFunction<String, MemberEvent, T> assembler) {
    long issuedAt = PackageIds.parseSystemTime(packageId);
    for (String id : MemberLists.listMemberIds(snapshot, memberId)) {
      MemberEvent event =
          FlatEvent.parseFirst(snapshot.readRows(snapshot.planEventRead(id, issuedAt)));
      if (event != null
          && issuedAt <= snapshot.asOf()
          && PackageIds.isIssued(event, packageId, event.getDeviceId())) {
        return assembler.apply(id, event);
      }
    }
    throw new LedgerException(
        Code.NOT_FOUND, "member '" + memberId + "' has no package '" + packageId + "'");
  }

  private static AsOf<StoredPackage> assemblePackage(
      Snapshot snapshot, String memberId, MemberEvent event, long issuedAt) {
    var versions =
        snapshot.readVersions(AdviceAssembler.listStandingIds(memberId, event.getState()));
    var assembler = new AdviceAssembler(snapshot.rewindTo(issuedAt));
    PackageView view =
        assembler.assemblePackage(
            memberId, FlatEvent.of(event), getClinicianId(snapshot, event), versions);
    if (view.issued().getHasChart()) {
      var charts = new PackageCharts(snapshot.rewindTo(issuedAt));
      charts.planChart(memberId, null);
      view = charts.addChart(view, charts.readChart(memberId));
    }
    Credentials credentials = snapshot.catalog().getCredentials();
    int generation =
        Math.max(
            credentials.getSigningKeys(issuedAt).getGeneration(),
            credentials.getSigningKeys(snapshot.asOf()).getRevokeBefore());
    return new AsOf<>(snapshot.asOf(), new StoredPackage(view, generation));
  }

  private static String getClinicianId(Snapshot snapshot, MemberEvent event) {
    return snapshot.getAssignments(event.getDeviceId()).getClinicianId(event.getSystemTime());
  }

  /** Lists the latest version of each rule that has ever fired for the member. */
  public AsOf<List<VersionView>> listLatestVersions(
      Principal user, String memberId, OptionalLong asOf) {
    Snapshot snapshot = transactions.beginMemberRead(user, asOf, "readVersions", memberId);
    List<RecommendationState> states = snapshot.readState(memberId).getRecommendationsList();
    var versions =
        snapshot.readVersions(states.stream().map(state -> VersionId.of(memberId, state)).toList());
    return new AsOf<>(
        snapshot.asOf(),
        states.stream()
            .map(state ->
                new VersionView(
                    Objects.requireNonNull(versions.get(VersionId.of(memberId, state))),
                    state.hasWithdrawal() ? state.getWithdrawal() : null))
            .toList());
  }

  public AsOf<List<VersionView>> listVersions(
      Principal user, String memberId, String recommendationId, PageRequest page) {
    Snapshot snapshot = transactions.beginMemberRead(user, page.asOf(), "readVersions", memberId);
    String ruleId = Recommendations.parseRuleId(memberId, recommendationId);
    var pager = new SectionPager(page);
    List<RecommendationVersion> versions =
        pager.collectVersions(snapshot, memberId, Keys.encode(memberId, ruleId), _ -> true);
    if (versions.isEmpty()) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "member '" + memberId + "' has no recommendation '" + recommendationId + "'");
    }
    int partition = snapshot.catalog().getPartition(memberId);
    List<List<Row>> rows =
        snapshot.readRows(
            versions.stream()
                .map(version -> VersionId.of(version).encodeKey())
                .map(key -> new Read.Get(partition, Table.WITHDRAWALS, key))
                .toList());
    var views = new ArrayList<VersionView>();
    for (int i = 0; i < versions.size(); i++) {
      Withdrawal withdrawal = Messages.parseFirst(Withdrawal.parser(), rows.get(i));
      boolean known = withdrawal != null && withdrawal.getSystemTime() <= snapshot.asOf();
      views.add(new VersionView(versions.get(i), known ? withdrawal : null));
    }
    return pager.toPage(snapshot, views);
  }

  public AsOf<Changes> getChanges(Principal user, String memberId, long from, PageRequest page) {
    Snapshot after = transactions.beginMemberRead(user, page.asOf(), "readChanges", memberId);
    if (from > after.asOf()) {
      throw new LedgerException(Code.INVALID_REQUEST, "from must not be after asOf");
    }
    Snapshot before = Transactions.rewindToRequested(after, "from", from);
    var pager = new SectionPager(page);
    FactChanges facts =
        after.readWholeChart(
            memberId,
            chart -> {
              var records = new ChartRecords(chart, after.getEnvironment().engineVersion());
              return new FactChanges(
                  pager.collectFacts(start -> records.iterateDifference(after.asOf(), from, start)),
                  pager.collectFacts(
                      start -> records.iterateDifference(from, after.asOf(), start)));
            });
    MemberState stateBefore = before.readState(memberId);
    MemberState stateAfter = after.readState(memberId);
    var recommendations = new ArrayList<Changes.RecommendationChange>();
    for (RecommendationState state : stateAfter.getRecommendationsList()) {
      RecommendationVersion was = readStanding(after, memberId, stateBefore, state.getRuleId());
      RecommendationVersion is = readStanding(after, memberId, stateAfter, state.getRuleId());
      if (page.cursor().isEmpty() && !Objects.equals(was, is)) {
        recommendations.add(new Changes.RecommendationChange(state.getRuleId(), was, is));
      }
    }
    List<ActionView> actions =
        pager.collectEvents(after, memberId, from, event -> after.listActions(memberId, event));
    return pager.toPage(
        after,
        new Changes(
            stateBefore.getIdentityVersion(),
            stateAfter.getIdentityVersion(),
            facts.added(),
            facts.removed(),
            recommendations,
            actions));
  }

  private static @Nullable RecommendationVersion readStanding(
      Snapshot snapshot, String memberId, MemberState state, String ruleId) {
    RecommendationState standing = Recommendations.findStanding(state, ruleId);
    if (standing == null) {
      return null;
    }
    VersionId id = VersionId.of(memberId, standing);
    return snapshot.readVersions(List.of(id)).get(id);
  }

  private record FactChanges(List<Fact> added, List<Fact> removed) {}
}
