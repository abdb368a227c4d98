package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.AppliedAction;
import com.cireda.ledger.core.model.InheritedActions;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberState;
import com.cireda.ledger.core.model.RecommendationState;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition's members, with their latest state cached. Only the apply thread writes. Other
 * threads may read, and can see a cached event before it is committed.
 */
final class MemberStore {
  /** A member's current profile and state. */
  record Head(Member member, MemberState state) {}

  private final KeyValueReader reader;

  /**
   * Events without their actions: by member the latest one, and by member and time those whose
   * package a device may still cite. Only syncs add members, so background work evicts none.
   */
  private final ByteCache events;

  MemberStore(KeyValueReader reader, long cacheBytes) {
    this.reader = reader;
    events = new ByteCache(cacheBytes, 1);
  }

  /** Returns null when {@code memberId} is not enrolled. */
  @Nullable Head getHead(String memberId) {
    byte[] profile = reader.get(Table.PROFILES, Keys.encode(memberId));
    return profile == null
        ? null
        : new Head(Messages.parse(Member.parser(), profile), getLatestEvent(memberId).getState());
  }

  /** The result may lack its actions, and has no state when {@code memberId} is not enrolled. */
  MemberEvent getLatestEvent(String memberId) {
    byte[] key = Keys.encode(memberId);
    byte[] event = events.get(key, false);
    if (event == null) {
      List<Row> rows = reader.scan(Table.EVENTS, key, Keys.getPrefixEnd(key), 1, true);
      event = rows.isEmpty() ? new byte[0] : rows.getFirst().value();
    }
    return Messages.parse(MemberEvent.parser(), event);
  }

  /** Records a state that no sync produced. */
  void putState(String memberId, MemberState state, ApplyContext context) {
    MemberEvent event =
        MemberEvent.newBuilder().setSystemTime(context.systemTime()).setState(state).build();
    byte[] cached = events.get(Keys.encode(memberId), false);
    if (cached == null) {
      writeEvent(memberId, event, context.writer());
    } else {
      putEvent(memberId, Messages.parse(MemberEvent.parser(), cached), event, context.writer());
    }
  }

  /** Records and caches {@code event}, which follows {@code latest}. */
  void putEvent(String memberId, MemberEvent latest, MemberEvent event, KeyValueWriter writer) {
    boolean replacesPackage =
        event.hasIssuedPackage() && event.getDeviceId().equals(latest.getDeviceId());
    if (latest.hasIssuedPackage() && !replacesPackage) {
      events.put(Keys.encode(memberId, latest.getSystemTime()), omitActions(latest).toByteArray());
    }
    byte[] value = writeEvent(memberId, event, writer);
    // The actions and verdicts have the highest field numbers, so they are serialized last.
    events.put(Keys.encode(memberId), Arrays.copyOf(value, omitActions(event).getSerializedSize()));
  }

  private static byte[] writeEvent(String memberId, MemberEvent event, KeyValueWriter writer) {
    byte[] value = event.toByteArray();
    writer.put(Table.EVENTS, Keys.encode(memberId, event.getSystemTime()), value);
    return value;
  }

  private static MemberEvent omitActions(MemberEvent event) {
    return event.hasActions() ? event.toBuilder().clearActions().clearVerdicts().build() : event;
  }

  /** The result may lack its actions. */
  @Nullable MemberEvent getEvent(String memberId, long systemTime) {
    byte[] key = Keys.encode(memberId, systemTime);
    byte[] cached = events.get(key, true);
    return Messages.parseNullable(
        MemberEvent.parser(), cached != null ? cached : reader.get(Table.EVENTS, key));
  }

  RecommendationVersion getVersion(String memberId, RecommendationState state) {
    byte[] key = Keys.encodeVersion(memberId, state.getRuleId(), state.getVersion());
    return Messages.parse(
        RecommendationVersion.parser(), Objects.requireNonNull(reader.get(Table.VERSIONS, key)));
  }

  void putInheritedActions(String memberId, List<AppliedAction> actions, ApplyContext context) {
    if (!actions.isEmpty()) {
      var row =
          InheritedActions.newBuilder().setSystemTime(context.systemTime()).addAllActions(actions);
      byte[] key = Keys.encode(memberId, context.systemTime());
      context.writer().put(Table.INHERITED_ACTIONS, key, row.build().toByteArray());
    }
  }
}
