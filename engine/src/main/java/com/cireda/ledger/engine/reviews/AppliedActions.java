package com.cireda.ledger.engine.reviews;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.AppliedAction;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.InheritedActions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A bounded selection of one member's applied actions, which are offered newest first. Past half of
 * the limit it keeps one action per version and, from engine version 3, device. An action that it
 * drops is counted in a later one's {@code omitted_count}.
 */
public final class AppliedActions {
  private static final int MAX_BYTES = 8 << 20;

  private static final int MAX_VERSION_2_BYTES = 2 << 20;

  /** Past this, from engine version 3, long texts are cut so that they displace no action. */
  private static final int MAX_UNABRIDGED_BYTES = 1 << 20;

  /**
   * Engine version 1 had no limit. This one only keeps the replay of its entries within the heap.
   */
  private static final int MAX_LEGACY_BYTES = 64 << 20;

  /** Holds about four million actions of one member. Older ones open one review between them. */
  private static final long MAX_SCANNED_BYTES = 1L << 30;

  private final int engineVersion;
  private final Set<DeviceVersion> selectedDeviceVersions = new HashSet<>();
  private final int maxBytes;
  private final long maxScannedBytes;
  private final List<AppliedAction.Builder> newestFirst = new ArrayList<>();
  private final Map<VersionId, AppliedAction.Builder> oldestByVersion = new HashMap<>();
  private int byteCount;
  private boolean isComplete = true;

  private record DeviceVersion(String deviceId, VersionId version) {}

  private record ActionKey(String deviceId, long actionTime, long sequence) {}

  public AppliedActions(int engineVersion) {
    this.engineVersion = engineVersion;
    maxBytes =
        EngineFeature.ABRIDGED_ACTIONS.isEnabledIn(engineVersion)
            ? MAX_BYTES
            : EngineFeature.BOUNDED_ACTION_SCANS.isEnabledIn(engineVersion)
                ? MAX_VERSION_2_BYTES
                : MAX_LEGACY_BYTES;
    maxScannedBytes =
        !EngineFeature.BOUNDED_ACTION_SCANS.isEnabledIn(engineVersion)
            ? Long.MAX_VALUE
            : MAX_SCANNED_BYTES;
  }

  /**
   * Adds the member's own actions before {@code beforeTime} on the versions that pass {@code
   * filter}.
   */
  public AppliedActions addOwn(
      KeyValueReader reader, String memberId, long beforeTime, ActionFilter filter) {
    var scan = new ActionScan(reader, memberId, filter, maxScannedBytes);
    isComplete &=
        scan.visitActions(
            beforeTime,
            new ActionScan.Visitor() {
              @Override
              public boolean needsEachAction() {
                return byteCount < maxBytes / 2;
              }

              @Override
              public void visitActions(
                  VersionId id,
                  String deviceId,
                  long eventTime,
                  int actionCount,
                  Supplier<DecidedAction> newest) {
                Supplier<AppliedAction> factory =
                    () -> joinWithVersion(scan, id, deviceId, eventTime, newest.get());
                offerAction(id, deviceId, 1, factory);
                if (actionCount > 1) {
                  offerAction(id, deviceId, actionCount - 1, factory);
                }
              }
            });
    return this;
  }

  /**
   * Adds the actions that pass {@code filter} among those that the member inherited before {@code
   * beforeTime}.
   */
  public AppliedActions addInherited(
      KeyValueReader reader, String memberId, long beforeTime, Predicate<AppliedAction> filter) {
    Iterable<Row> rows =
        RowScanner.scanRows(
            reader,
            Table.INHERITED_ACTIONS,
            Keys.encode(memberId),
            Keys.encode(memberId, beforeTime),
            true);
    long scannedBytes = 0;
    // Each repeat of a merge passes the same actions on again.
    var selectedKeys = new HashSet<ActionKey>();
    for (Row row : rows) {
      scannedBytes += row.value().length;
      if (scannedBytes > maxScannedBytes) {
        isComplete = false;
        break;
      }
      InheritedActions inherited = Messages.parse(InheritedActions.parser(), row.value());
      for (AppliedAction applied : inherited.getActionsList().reversed()) {
        var key =
            new ActionKey(
                applied.getDeviceId(),
                applied.getActionTime(),
                applied.getAction().getAction().getSequence());
        if (!selectedKeys.contains(key) && filter.test(applied)) {
          int selectedCount = newestFirst.size();
          Action action = applied.getAction().getAction();
          offerAction(
              VersionId.of(action.getMemberId(), action),
              applied.getDeviceId(),
              1 + applied.getOmittedCount(),
              () -> applied);
          if (EngineFeature.ACTIONS_SELECTED_BY_DEVICE.isEnabledIn(engineVersion)
              && newestFirst.size() > selectedCount) {
            selectedKeys.add(key);
          }
        }
      }
    }
    return this;
  }

  /** Returns whether a scan left actions unexamined, which is reported from engine version 4. */
  public boolean isIncomplete() {
    return !isComplete && EngineFeature.INCOMPLETE_SCAN_REVIEWS.isEnabledIn(engineVersion);
  }

  /** Lists the selected actions, oldest first. */
  public List<AppliedAction> toList() {
    return newestFirst.reversed().stream().map(AppliedAction.Builder::build).distinct().toList();
  }

  private void offerAction(
      VersionId id, String deviceId, long actionCount, Supplier<AppliedAction> factory) {
    AppliedAction.Builder later = oldestByVersion.get(id);
    boolean isFirst =
        byteCount < maxBytes
            && selectedDeviceVersions.add(
                new DeviceVersion(
                    EngineFeature.ACTIONS_SELECTED_BY_DEVICE.isEnabledIn(engineVersion)
                        ? deviceId
                        : "",
                    id));
    if (byteCount < (isFirst ? maxBytes : maxBytes / 2)) {
      AppliedAction action = factory.get();
      if (EngineFeature.ABRIDGED_ACTIONS.isEnabledIn(engineVersion)
          && byteCount + action.getSerializedSize() > MAX_UNABRIDGED_BYTES) {
        AppliedAction.Builder abridged = action.toBuilder();
        abridged
            .getActionBuilder()
            .setAction(ActionReviews.abridgeText(action.getAction().getAction()));
        action = abridged.build();
      }
      byteCount += action.getSerializedSize();
      newestFirst.add(action.toBuilder());
      oldestByVersion.put(id, newestFirst.getLast());
    } else {
      AppliedAction.Builder counter = later == null ? newestFirst.getLast() : later;
      counter.setOmittedCount(counter.getOmittedCount() + actionCount);
    }
  }

  private AppliedAction joinWithVersion(
      ActionScan scan, VersionId id, String deviceId, long eventTime, DecidedAction decided) {
    var action =
        AppliedAction.newBuilder()
            .setDeviceId(deviceId)
            .setActionTime(eventTime)
            .setAction(decided)
            .setRuleId(id.ruleId());
    AppliedAction.Builder later = oldestByVersion.get(id);
    List<Fact> supporting =
        later != null ? later.getSupportingList() : scan.readVersion(id).getSupportingList();
    for (Fact fact : supporting) {
      action.addSupporting(
          Fact.newBuilder()
              .setSourceId(fact.getSourceId())
              .setPatientId(fact.getPatientId())
              .setRecordId(fact.getRecordId()));
    }
    // The action may be filed under another member later.
    action.getActionBuilder().getActionBuilder().setMemberId(id.memberId());
    return action.build();
  }
}
