package com.cireda.ledger.engine.member;

import com.cireda.ledger.engine.chart.CitedRecords;
import com.cireda.ledger.engine.event.ActionBatches;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.FlatState;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartHandle;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.engine.writes.FeedKey;
import com.cireda.ledger.engine.writes.WriteContext;
import com.cireda.ledger.model.AppliedAction;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.Evaluation;
import com.cireda.ledger.model.InheritedActions;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberState;
import com.cireda.ledger.model.RecommendationState;
import com.cireda.ledger.model.RecommendationVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One partition's members, read through their heads. Any thread may read, and can see a cached
 * event before it is committed.
 */
public final class MemberStore {
  /** A member's current profile and state. */
  public record Head(Member member, MemberState state) {}

  private static final ScanLimit LOADED_EVENTS = new ScanLimit(4, 16 << 10);

  private final KeyValueReader reader;

  private final Heads heads;
  private final PendingMembers pending;

  public MemberStore(KeyValueReader reader, Heads heads, PendingMembers pending) {
    this.reader = reader;
    this.heads = heads;
    this.pending = pending;
  }

  /** Returns null when {@code memberId} is not enrolled. */
  public @Nullable Head getHead(String memberId) {
    Member member = Messages.parseNullable(Member.parser(), readProfile(Keys.encode(memberId)));
    if (member == null) {
      return null;
    }
    FlatState state = readHead(Keys.encode(memberId)).latest().state();
    return new Head(member, state == null ? MemberState.getDefaultInstance() : state.toMessage());
  }

  /**
   * Returns and caches the profile of a visited member, or null if it is not enrolled. Every slice
   * up to {@code committedTime} must be committed.
   */
  public @Nullable Member loadProfile(String memberId, long committedTime) {
    byte[] memberKey = Keys.encode(memberId);
    byte[] profile = heads.getProfiles().findProfile(memberKey);
    if (profile == null) {
      profile = reader.get(Table.PROFILES, memberKey);
      if (profile != null) {
        heads.getProfiles().addProfile(memberKey, committedTime, profile);
      }
    }
    return Messages.parseNullable(Member.parser(), profile);
  }

  private byte @Nullable [] readProfile(byte[] memberKey) {
    byte[] cached = heads.getProfiles().findProfile(memberKey);
    return cached != null ? cached : reader.get(Table.PROFILES, memberKey);
  }

  public void putProfile(Member member, WriteContext context) {
    byte[] memberKey = Keys.encode(member.getMemberId());
    heads.getProfiles().recordWrite(memberKey, context.systemTime());
    context.writer().put(Table.PROFILES, memberKey, member.toByteArray());
  }

  public Heads getHeads() {
    return heads;
  }

  /** Returns the cached head, or else the stored one. */
  public Heads.Head readHead(byte[] memberKey) {
    Heads.Head cached = heads.findHead(memberKey);
    return cached != null
        ? cached
        : Heads.Head.of(
            FlatEvent.of(readLatest(Table.EVENTS, memberKey)),
            pending.contains(Keys.decodeId(memberKey)));
  }

  /**
   * Caches the member's head, recent packages and last append time. Every slice up to {@code
   * committedTime} must be committed.
   */
  public void loadHead(byte[] memberKey, long committedTime) {
    if (heads.findLastAppendTime(memberKey) == Long.MAX_VALUE) {
      var _ = readLastAppendTime(memberKey, committedTime);
    }
    if (heads.findHead(memberKey) != null) {
      return;
    }
    List<Row> rows =
        reader.scan(Table.EVENTS, memberKey, Keys.getPrefixEnd(memberKey), LOADED_EVENTS, true);
    for (int index = 0; index < rows.size(); index++) {
      FlatEvent event = FlatEvent.of(rows.get(index).value());
      if (index == 0) {
        heads.addLoadedHead(
            memberKey,
            committedTime,
            Heads.Head.of(event, pending.contains(Keys.decodeId(memberKey))));
      } else if (event.hasPackage()) {
        heads.addEarlierEvent(memberKey, event);
      }
    }
  }

  /**
   * Returns and caches the system time of the last stored change of the member's chart, or zero.
   * Every slice up to {@code committedTime} must be committed.
   */
  public long readLastAppendTime(byte[] memberKey, long committedTime) {
    long appendTime = ChartHandle.open(reader, Keys.decodeId(memberKey)).findLastChangeTime();
    heads.addLoadedAppendTime(memberKey, committedTime, appendTime);
    return appendTime;
  }

  public @Nullable FlatEvent readEvent(byte[] memberKey, long systemTime) {
    byte[] stored = reader.get(Table.EVENTS, Keys.append(memberKey, systemTime));
    FlatEvent event = stored == null ? null : FlatEvent.of(stored);
    if (event != null && event.hasPackage()) {
      heads.addEarlierEvent(memberKey, event);
    }
    return event;
  }

  /** Lists the actions of the member's event at {@code systemTime}, which must exist. */
  public List<DecidedAction> readActions(String memberId, long systemTime) {
    byte[] row = reader.get(Table.EVENTS, Keys.encode(memberId, systemTime));
    return ActionBatches.unpackActions(
        memberId, FlatEvent.parseActions(Objects.requireNonNull(row)));
  }

  /** Returns the device's last record, or the default instance. */
  public DeviceSync readDeviceSync(byte[] deviceKey) {
    return Messages.parse(DeviceSync.parser(), readLatest(Table.DEVICE_SYNCS, deviceKey));
  }

  public DeviceSync readDeviceSync(byte[] deviceKey, long systemTime) {
    return Messages.parse(
        DeviceSync.parser(),
        Objects.requireNonNull(reader.get(Table.DEVICE_SYNCS, Keys.append(deviceKey, systemTime))));
  }

  private byte[] readLatest(Table table, byte[] prefix) {
    List<Row> rows = reader.scan(table, prefix, Keys.getPrefixEnd(prefix), 1, true);
    return rows.isEmpty() ? new byte[0] : rows.getFirst().value();
  }

  /** Records a state that no sync produced. */
  public void putState(String memberId, MemberState state, WriteContext context) {
    byte[] memberKey = Keys.encode(memberId);
    MemberEvent event =
        MemberEvent.newBuilder().setSystemTime(context.systemTime()).setState(state).build();
    heads.replaceHead(memberKey, event);
    context
        .writer()
        .put(Table.EVENTS, Keys.append(memberKey, context.systemTime()), event.toByteArray());
  }

  public RecommendationVersion getVersion(String memberId, RecommendationState state) {
    byte[] key = Keys.encodeVersion(memberId, state.getRuleId(), state.getVersion());
    return Messages.parse(
        RecommendationVersion.parser(), Objects.requireNonNull(reader.get(Table.VERSIONS, key)));
  }

  /** Returns the member's row of {@code Table.EVALUATIONS}, or the default instance. */
  public Evaluation readEvaluation(String memberId) {
    byte[] stored = reader.get(Table.EVALUATIONS, Keys.encode(memberId));
    return stored == null
        ? Evaluation.getDefaultInstance()
        : Messages.parse(Evaluation.parser(), stored);
  }

  /** Reads the committed state, and not the cached one. */
  public CitedRecords readCitedRecords(String memberId) {
    FlatState latest = FlatEvent.of(readLatest(Table.EVENTS, Keys.encode(memberId))).state();
    MemberState state = latest == null ? MemberState.getDefaultInstance() : latest.toMessage();
    return new CitedRecords(
        state.getEvaluation().getSystemTime(), () -> readCitedKeys(memberId, state));
  }

  private Set<RecordKey> readCitedKeys(String memberId, MemberState state) {
    var keys = new HashSet<RecordKey>();
    for (RecommendationState recommendation : state.getRecommendationsList()) {
      if (!recommendation.hasWithdrawal()) {
        RecommendationVersion version = getVersion(memberId, recommendation);
        version.getSupportingList().forEach(fact -> keys.add(RecordKey.of(fact)));
        version.getContradictingList().forEach(fact -> keys.add(RecordKey.of(fact)));
      }
    }
    return keys;
  }

  public boolean isInFeed(FeedKey key) {
    return reader.get(Table.FEED, key.encode()) != null;
  }

  public void putInheritedActions(
      String memberId, List<AppliedAction> actions, WriteContext context) {
    if (!actions.isEmpty()) {
      var row =
          InheritedActions.newBuilder().setSystemTime(context.systemTime()).addAllActions(actions);
      byte[] key = Keys.encode(memberId, context.systemTime());
      context.writer().put(Table.INHERITED_ACTIONS, key, row.build().toByteArray());
    }
  }

  public KeyValueReader getReader() {
    return reader;
  }
}
