package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.csv.Mapping.RowAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Orders the rows of a record by a layout's revision, time and action columns. Not thread-safe. */
final class RowOrder {
  private static final int RANK_COUNT = 4;
  private static final int SAME_DAY_REVISION_COUNT = 1000;
  private static final int CANCELLATION_COUNT_MAX = 100_000;

  private record ActionColumn(Cell cell, Map<String, RowAction> actionsByValue) {}

  /** One version of a record. */
  record Version(
      String patientId,
      String recordId,
      long revision,
      RowAction action,
      Observation.@Nullable Tie tie,
      @Nullable String time,
      boolean isLocal) {
    Version withPatientId(String newPatientId) {
      return new Version(newPatientId, recordId, revision, action, tie, time, isLocal);
    }
  }

  final Cell revisedAt;
  private final Cell revision;
  private final long revisionOffset;
  private final DateParser dates;
  private final List<ActionColumn> actionColumns = new ArrayList<>();

  /** Pharmacies reuse each other's prescription numbers. */
  private final boolean tracksFills;

  private final boolean claimsSource;
  private final boolean hasLines;

  /**
   * Whether an original for another patient reuses a number, since a correction would be marked.
   */
  private final boolean marksAdjustments;

  private final Set<Version> cancelledOriginals = new HashSet<>();

  /** The records of a {@code claimsSource} are already kept apart by patient. */
  RowOrder(
      Mapping mapping,
      Mapping.Layout layout,
      Header header,
      DateParser dates,
      boolean claimsSource) {
    this.dates = dates;
    revisionOffset = mapping.getRevisionOffset();
    revision = header.bindCell(layout.revision());
    revisedAt = header.bindCell(layout.revisedAt());
    if (layout.actions() != null) {
      layout
          .actions()
          .forEach((column, actions) -> {
            Map<String, RowAction> actionsByValue = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            actionsByValue.putAll(actions);
            Cell cell = header.bindCell(column);
            if (cell.index() >= 0) {
              actionColumns.add(new ActionColumn(cell, actionsByValue));
            }
          });
    }
    tracksFills =
        !claimsSource
            && revision.index() < 0
            && layout.lineId() == null
            && layout.facts() != null
            && layout.facts().stream()
                .anyMatch(fact -> fact.type().equalsIgnoreCase("medicationDispense"));
    this.claimsSource = claimsSource;
    hasLines = layout.lineId() != null;
    marksAdjustments =
        !claimsSource
            && !tracksFills
            && !hasLines
            && actionColumns.stream()
                .anyMatch(column -> column.actionsByValue().containsValue(RowAction.ADJUSTMENT));
  }

  Version readVersion(
      List<String> row, String patientId, String recordId, Translation translation) {
    RowAction action = readAction(row);
    if (revision.index() >= 0) {
      try {
        return new Version(
            patientId,
            recordId,
            revisionOffset + Long.parseUnsignedLong(revision.readValue(row)),
            action,
            null,
            null,
            false);
      } catch (NumberFormatException e) {
        throw revision.createError(row, "a whole number");
      }
    }
    String time = dates.findTime(revisedAt, row);
    if (time == null && revisedAt.index() >= 0) {
      throw new InvalidRecordException(revisedAt.name() + " has no date");
    }
    long base =
        revisionOffset
            + (time == null
                ? 0
                : dates.toRevisionSecond(translation.requirePast(time, revisedAt.name()))
                    * RANK_COUNT);
    Observation.Tie tie = null;
    if (!actionColumns.isEmpty()) {
      tie =
          new Observation.Tie(
              base,
              base
                  + (time == null || Times.isPartialDate(time)
                      ? SAME_DAY_REVISION_COUNT
                      : RANK_COUNT + 1),
              hasLines ? "newContent" : "transaction",
              hasLines ? recordId + "/" : null);
    }
    if (hasLines
        && time != null
        && (action == RowAction.CANCELLATION || !cancelledOriginals.isEmpty())) {
      checkRebill(
          new Version(patientId, recordId, base, RowAction.ORIGINAL, null, null, false), action);
    }
    return new Version(
        patientId,
        recordId,
        base
            + switch (action) {
              case ORIGINAL -> 1;
              case ADJUSTMENT -> 2;
              case CANCELLATION -> 3;
            },
        action,
        tie,
        time,
        dates.isLocal(revisedAt, row));
  }

  /** Whether {@code row}, which may be invalid, can move its record from another patient. */
  boolean mayMoveRecord(List<String> row) {
    if (revision.index() >= 0) {
      return true;
    }
    for (ActionColumn column : actionColumns) {
      RowAction action = column.actionsByValue().get(column.cell().readValue(row));
      if (action == null || action == RowAction.ADJUSTMENT) {
        return true;
      }
    }
    return actionColumns.isEmpty() && revisedAt.index() >= 0 && !tracksFills;
  }

  /** Returns what {@code row}, which may be invalid, shares with the rows that it may tie with. */
  @Nullable String findTieKey(List<String> row, String patientId, String recordId, String lineId) {
    return revision.index() >= 0 || actionColumns.isEmpty()
        ? null
        : String.join("\n", patientId, recordId, lineId, revisedAt.readValue(row));
  }

  /** Whether the version may follow another, whose facts it then replaces. */
  boolean isReplacement(Version version) {
    // The ledger itself compares the originals of a record of several lines.
    return version.action() != RowAction.ORIGINAL
        || (!hasLines && (revision.index() >= 0 || version.time() != null))
        || revisionOffset > 0
        || (actionColumns.isEmpty() && (revision.index() >= 0 || revisedAt.index() >= 0));
  }

  /**
   * Only an adjustment moves a fill to another patient.
   *
   * @param cancelledCode the code that a cancellation states, or empty text
   */
  Observation buildObservation(
      Observation.Builder fact, Version version, boolean usesPrefix, String cancelledCode) {
    if (claimsSource && !cancelledCode.isEmpty()) {
      fact.instance(Observation.Instance.of("update", "", cancelledCode));
    }
    fact.clock(createClock(version, usesPrefix));
    if (hasLines) {
      fact.relation(Observation.Relation.of("line", version.recordId() + "/"));
    }
    if (tracksFills) {
      fact.namespace(
          new Observation.Namespace(
              version.patientId(), version.action() == RowAction.ADJUSTMENT ? "hint" : "implied"));
    }
    if (marksAdjustments || (claimsSource && version.action() == RowAction.ADJUSTMENT)) {
      fact.instance(
          Observation.Instance.of(
              version.action() == RowAction.ADJUSTMENT ? "correction" : "update", "", ""));
    }
    if (!claimsSource && version.time() != null) {
      fact.order(new Observation.Order(0, 0, null, true, null, version.time()));
    }
    Observation observation =
        fact.tie(hasLines && version.action() == RowAction.CANCELLATION ? null : version.tie())
            .build();
    // Every release has read the other rows alike.
    return observation.qualifiers() != null
            || observation.directions() != null
            || observation.prescriber() != null
            || observation.details() != null
            || (version.tie() != null && version.time() == null)
            || (observation.validTo() != null && observation.daysSupply() != null)
        ? observation.withEarlierReading(new Observation.EarlierReading(null, null))
        : observation;
  }

  Observation buildPrefixRetraction(Version version) {
    return Observation.builder(version.patientId(), version.recordId() + "/", version.revision())
        .status("retracted")
        .prefix()
        .clock(createClock(version, true))
        .tie(hasLines && version.action() == RowAction.CANCELLATION ? version.tie() : null)
        .build();
  }

  private Observation.@Nullable Clock createClock(Version version, boolean usesPrefix) {
    return version.time() == null
        ? null
        : new Observation.Clock(
            dates.toRevisionSecond(version.time()),
            version.isLocal() ? "source" : "own",
            usesPrefix ? version.recordId() + "/" : null,
            null,
            null);
  }

  private void checkRebill(Version original, RowAction action) {
    if (action == RowAction.CANCELLATION) {
      if (cancelledOriginals.size() == CANCELLATION_COUNT_MAX) {
        cancelledOriginals.clear();
      }
      cancelledOriginals.add(original);
    } else if (action == RowAction.ORIGINAL && cancelledOriginals.contains(original)) {
      throw new InvalidRecordException(
          "the row follows a cancellation of its record with the same "
              + revisedAt.name()
              + "; if it is a new bill, give it a later one");
    }
  }

  private RowAction readAction(List<String> row) {
    RowAction strongest = RowAction.ORIGINAL;
    for (ActionColumn column : actionColumns) {
      RowAction action = column.actionsByValue().get(column.cell().readValue(row));
      if (action == null) {
        throw column.cell().createError(row, "one of " + column.actionsByValue().keySet());
      }
      strongest = action.compareTo(strongest) > 0 ? action : strongest;
    }
    return strongest;
  }
}
