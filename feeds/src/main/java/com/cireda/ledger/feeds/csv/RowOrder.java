package com.cireda.ledger.feeds.csv;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Times;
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
      Observation.@Nullable Tie tie) {}

  final Cell revisedAt;
  private final Cell revision;
  private final long revisionOffset;
  private final DateParser dates;
  private final List<ActionColumn> actionColumns = new ArrayList<>();

  /** Pharmacies reuse each other's prescription numbers. */
  private final boolean tracksFills;

  /** Whether the ledger decides if an original follows a cancellation of the same time. */
  private final boolean hasTies;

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
    hasTies =
        !actionColumns.isEmpty()
            && layout.lineId() == null
            && (tracksFills || revisedAt.index() >= 0);
  }

  Version readVersion(List<String> row, String patientId, String recordId) {
    RowAction action = readAction(row);
    if (revision.index() >= 0) {
      try {
        return new Version(
            patientId,
            recordId,
            revisionOffset + Long.parseUnsignedLong(revision.readValue(row)),
            action,
            null);
      } catch (NumberFormatException e) {
        throw revision.createError(row, "a whole number");
      }
    }
    String time = dates.findTime(revisedAt, row);
    if (time == null && revisedAt.index() >= 0) {
      throw new InvalidRecordException(revisedAt.name() + " has no date");
    }
    long base = revisionOffset + (time == null ? 0 : dates.toRevisionSecond(time) * RANK_COUNT);
    Observation.Tie tie = null;
    if (hasTies) {
      tie =
          new Observation.Tie(
              base,
              base
                  + (time == null || Times.isPartialDate(time)
                      ? SAME_DAY_REVISION_COUNT
                      : RANK_COUNT + 1),
              "newContent");
    } else if (time != null
        && (action == RowAction.CANCELLATION || !cancelledOriginals.isEmpty())) {
      checkRebill(new Version(patientId, recordId, base, RowAction.ORIGINAL, null), action);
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
        tie);
  }

  /** Whether the version may follow another, whose facts it then replaces. */
  boolean isReplacement(Version version) {
    return version.action() != RowAction.ORIGINAL
        || revisionOffset > 0
        || (actionColumns.isEmpty() && (revision.index() >= 0 || revisedAt.index() >= 0));
  }

  /** Only an adjustment moves a fill to another patient. */
  Observation buildObservation(Observation.Builder fact, Version version) {
    if (tracksFills) {
      fact.namespace(
          new Observation.Namespace(
              version.patientId(), version.action() == RowAction.ADJUSTMENT ? "hint" : "implied"));
    }
    return fact.tie(version.tie()).build();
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
