package com.cireda.ledger.records;

import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.SentRow;
import java.util.List;

/** The effective facts of a set of rows, and the disputes among them. */
public record Reduction(List<Reading> readings, List<Dispute> disputes) {
  /** Reduces {@code rows}, which have one event kind. Their order does not affect the result. */
  public static Reduction reduceRows(List<SentRow> rows, ReductionContext context) {
    List<RowEvent> events =
        rows.stream()
            .flatMap(row ->
                row.getSendingsList().stream()
                    .map(sending -> RowEvent.of(row, sending, context.zone())))
            .toList();
    if (events.isEmpty()) {
      return new Reduction(List.of(), List.of());
    }
    Reducer reducer =
        switch (events.getFirst().getDetails().getKind()) {
          case VISIT -> new VisitReducer(context, events);
          case ORDER -> new OrderReducer(context);
          case LIST -> new ListReducer(context, events);
          case MEASUREMENT -> new MeasurementReducer(context, events);
          case KIND_UNSPECIFIED, UNRECOGNIZED ->
              throw new IllegalArgumentException("rows must have an event kind");
        };
    return reducer.reduceEvents(
        OrderReducer.removeReplacedSeeds(events).stream()
            .filter(event -> event.getAction() != RecordEvent.Action.PLAN)
            .toList());
  }
}
