package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ArchivedReadings;
import com.cireda.ledger.engine.timeline.ChartMemory;
import com.cireda.ledger.engine.timeline.ChartRead;
import com.cireda.ledger.engine.timeline.RecordTooLargeException;
import com.cireda.ledger.engine.timeline.StoredChart;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.view.ActionView;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The whole ledger as of one system time, which never changes.
 *
 * @param index a log index at or after {@code asOf}, which the catalog has reached
 */
public record Snapshot(Cluster cluster, Catalog catalog, long index, long asOf) {

  /** Returns the snapshot of an earlier system time. */
  public Snapshot rewindTo(long systemTime) {
    return new Snapshot(cluster, catalog, index, systemTime);
  }

  /** Whether a restore has lost the history that had {@code systemTime}. */
  public boolean isLost(long systemTime) {
    return catalog.getLostIntervals().findInterval(systemTime, asOf) != null;
  }

  public Environment getEnvironment() {
    return catalog.getEnvironments().get(asOf);
  }

  /** Names a fact that has no display, unless an earlier engine version gave this answer. */
  public Fact addCodeName(Fact fact) {
    Environment environment = getEnvironment();
    String name =
        environment.isEnabled(EngineFeature.CODE_NAMES)
            ? environment.rules().findCodeName(fact)
            : "";
    return name.isEmpty() ? fact : fact.toBuilder().setCodeName(name).build();
  }

  public @Nullable Member findMember(String memberId) {
    return catalog.getDirectory().getMember(memberId, asOf);
  }

  /** Whether the partition of a member or device has halted, at present. */
  public boolean isHalted(String id) {
    return cluster.isHalted(catalog.getPartition(id));
  }

  public Member getMember(String memberId) {
    Member member = findMember(memberId);
    if (member == null) {
      throw new LedgerException(Code.UNKNOWN_MEMBER, "member '" + memberId + "' is not enrolled");
    }
    return member;
  }

  public String getHolder(String sourceId, String patientId) {
    return catalog.getDirectory().getHolder(sourceId, patientId, asOf);
  }

  public boolean hasSameHolder(String sourceId, String firstPatientId, String secondPatientId) {
    return getHolder(sourceId, firstPatientId).equals(getHolder(sourceId, secondPatientId));
  }

  public Source getSource(String sourceId) {
    Source source = getEnvironment().sources().get(sourceId);
    if (source == null) {
      throw new LedgerException(Code.UNKNOWN_SOURCE, "source '" + sourceId + "' is not registered");
    }
    return source;
  }

  public Assignments getAssignments(String deviceId) {
    return catalog.getCredentials().getAssignments(deviceId, asOf);
  }

  /**
   * Lists the actions of {@code event}, with their clinicians unless release 0.1.0 gave this
   * answer.
   */
  public List<ActionView> listActions(String memberId, MemberEvent event) {
    if (!event.hasActions() || !getEnvironment().isEnabled(EngineFeature.RECORDED_CLINICIANS)) {
      return ActionView.listAll(memberId, event);
    }
    var authors = new ActionAuthors(this, event.getDeviceId());
    return ActionView.listAll(memberId, event).stream().map(authors::addClinician).toList();
  }

  /** Returns the credential of {@code principal} unless it is unknown, revoked or replaced. */
  public Credential authenticatePrincipal(Principal principal) {
    return principal.requireCredential(catalog.getCredentials(), asOf);
  }

  /**
   * Returns when a reassignment replaced a device's token, which can then only upload its unsent
   * actions.
   */
  public OptionalLong findReassignmentTime(Principal principal) {
    if (principal.kind() != Credential.Kind.DEVICE) {
      return OptionalLong.empty();
    }
    OptionalLong time = getAssignments(principal.id()).findReassignmentTime(principal.generation());
    Credential replaced =
        time.orElse(Long.MAX_VALUE) == Long.MAX_VALUE
            ? null
            : catalog.getCredentials().get(principal.kind(), principal.id(), time.getAsLong() - 1);
    return replaced != null && Principal.hasExpired(replaced, asOf) ? OptionalLong.empty() : time;
  }

  /** As {@link #authenticatePrincipal}, but also accepts a token that a reassignment replaced. */
  public Credential authenticateUploader(Principal principal) {
    if (findReassignmentTime(principal).isEmpty()) {
      return authenticatePrincipal(principal);
    }
    Principal.checkTokensNotHeld(catalog.getCredentials(), asOf);
    return getAssignments(principal.id()).getCurrent();
  }

  /** Returns the system time from which the token of {@code principal} is refused. */
  public long getExpiryTime(Principal principal) {
    if (principal.equals(Principal.ROOT)) {
      return Long.MAX_VALUE;
    }
    // A token that a reassignment replaced keeps the expiry that it had then.
    long time = findReassignmentTime(principal).orElse(asOf + 1) - 1;
    Credential credential =
        time > asOf ? null : catalog.getCredentials().get(principal.kind(), principal.id(), time);
    return credential == null || credential.getExpiresAt() == 0
        ? Long.MAX_VALUE
        : credential.getExpiresAt();
  }

  /** Refuses an action of {@code device} on a package that was issued after its reassignment. */
  public void checkCitedPackage(Principal device, long issuedAt) {
    if (issuedAt <= asOf && issuedAt >= findReassignmentTime(device).orElse(Long.MAX_VALUE)) {
      throw Principal.createReassignedException();
    }
  }

  public List<List<Row>> readRows(List<? extends Read> reads) {
    return reads.isEmpty() ? List.of() : cluster.readRows(index, reads);
  }

  public List<Row> readRows(Read read) {
    return readRows(List.of(read)).getFirst();
  }

  /**
   * Answers {@code reads} of at most one row each on demand, for rows whose total size is unknown.
   */
  public Iterator<List<Row>> streamRows(List<? extends Read> reads) {
    return BatchedReads.streamRows(this, reads);
  }

  public ChartRead planChartRead(String holder, long maxHeapBytes) {
    return new ChartRead(catalog.getPartition(holder), holder, maxHeapBytes, asOf);
  }

  public Read planEventRead(String memberId, long systemTime) {
    return new Read.Get(
        catalog.getPartition(memberId), Table.EVENTS, Keys.encode(memberId, systemTime));
  }

  public Read planVersionRead(VersionId id) {
    return new Read.Get(catalog.getPartition(id.memberId()), Table.VERSIONS, id.encodeKey());
  }

  /** Plans a read of the rows that {@code id} has after {@code afterTime} in a time-keyed table. */
  public Read.Scan planHistoryScan(
      Table table, String id, long afterTime, int limit, boolean reverse) {
    byte[] from = Keys.encode(id, afterTime + 1);
    byte[] to = Keys.encode(id, asOf + 1);
    return new Read.Scan(
        catalog.getPartition(id), table, from, to, ScanLimit.ofPage(limit), reverse);
  }

  /**
   * Omits archived readings. A large chart waits for memory, which it holds until {@code decoder}
   * returns.
   */
  public <T> T readChart(String holder, Function<StoredChart, T> decoder) {
    return decodeChart(
        holder, readRows(planChartRead(holder, ChartMemory.SMALL_CHART_HEAP_BYTES)), decoder);
  }

  /** As {@link #readChart}, but streams the archived readings too. */
  public <T> T readWholeChart(String holder, Function<StoredChart, T> decoder) {
    return readChart(holder, decoder.compose(this::addArchivedReadings));
  }

  public StoredChart addArchivedReadings(StoredChart chart) {
    return new ArchivedReadings(catalog::getPartition, this::readRows).expandChart(chart);
  }

  /** As {@link #readChart}, given the {@code answer} to a planned read. */
  public <T> T decodeChart(String holder, List<Row> answer, Function<StoredChart, T> decoder) {
    return runWithCharts(
        ChartRead.getOmittedHeapBytes(answer), () -> decoder.apply(loadChart(holder, answer)));
  }

  /**
   * As {@link #readChart}, under one permit for both charts. A result of the first would otherwise
   * wait for the second permit outside the budget.
   */
  public <T> T readCharts(
      String firstHolder, String secondHolder, BiFunction<StoredChart, StoredChart, T> decoder) {
    List<Row> first = readRows(planChartRead(firstHolder, ChartMemory.SMALL_CHART_HEAP_BYTES));
    List<Row> second = readRows(planChartRead(secondHolder, ChartMemory.SMALL_CHART_HEAP_BYTES));
    return runWithCharts(
        ChartRead.getOmittedHeapBytes(first) + ChartRead.getOmittedHeapBytes(second),
        () -> decoder.apply(loadChart(firstHolder, first), loadChart(secondHolder, second)));
  }

  private StoredChart loadChart(String holder, List<Row> answer) {
    ChartRead read = planChartRead(holder, Long.MAX_VALUE);
    return read.decodeChart(
        ChartRead.getOmittedHeapBytes(answer) == 0 ? answer : cluster.readLargeRows(index, read),
        this::readRows);
  }

  private static <T> T runWithCharts(long heapBytes, Supplier<T> task) {
    try {
      return ChartMemory.READS.runTask(heapBytes, task);
    } catch (RecordTooLargeException e) {
      throw new LedgerException(Code.REQUEST_TOO_LARGE, String.valueOf(e.getMessage()));
    }
  }

  public MemberState readState(String memberId) {
    return parseState(readRows(planStateRead(memberId)));
  }

  public Read planStateRead(String memberId) {
    return planHistoryScan(Table.EVENTS, memberId, 0, 1, true);
  }

  public static MemberState parseState(List<Row> latest) {
    MemberEvent event = FlatEvent.parseFirst(latest);
    return event == null ? MemberState.getDefaultInstance() : event.getState();
  }

  public Iterable<MemberEvent> scanEvents(String memberId, long afterTime) {
    return FlatEvent.parseRows(
        scanRows(
            Table.EVENTS,
            memberId,
            Keys.encode(memberId, afterTime + 1),
            Keys.encode(memberId, asOf + 1)));
  }

  /** Iterates over a key range of the member's versions, by rule and number. */
  public Iterable<RecommendationVersion> scanVersions(String memberId, byte[] from, byte[] to) {
    return Iterables.filter(
        RowScanner.parseRows(
            RecommendationVersion.parser(), scanRows(Table.VERSIONS, memberId, from, to)),
        version -> version.getSystemTime() <= asOf);
  }

  /** Iterates over a key range of any size in the partition of {@code id}. */
  public Iterable<Row> scanRows(Table table, String id, byte[] from, byte[] to) {
    return RowScanner.scanRows(
        new Read.Scan(catalog.getPartition(id), table, from, to, ScanLimit.BATCH, false),
        this::readRows);
  }

  /** Reads a few versions, such as those of one member, that are known to exist. */
  public Map<VersionId, RecommendationVersion> readVersions(Collection<VersionId> ids) {
    return Maps.uniqueIndex(streamVersions(ids.stream().distinct().toList()), VersionId::of);
  }

  /** As {@link #readVersions}, on demand and in the order of {@code ids}. */
  public Iterator<RecommendationVersion> streamVersions(List<VersionId> ids) {
    return Iterators.transform(
        streamRows(ids.stream().map(this::planVersionRead).toList()),
        rows -> Messages.parse(RecommendationVersion.parser(), rows.getFirst().value()));
  }
}
