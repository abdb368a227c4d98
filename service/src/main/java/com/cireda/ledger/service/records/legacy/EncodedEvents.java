package com.cireda.ledger.service.records.legacy;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.Inheritance;
import com.cireda.ledger.model.RecordEvent;
import com.cireda.ledger.model.RecordInstance;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.service.transaction.SourceZones;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the visits, orders and list items of earlier releases' HL7 readers, whose record ids and
 * revisions encode what a row now states as its event.
 */
public final class EncodedEvents {
  /** Was added to the revision of a change, and counted down from for a list item. */
  public static final long TIER = 2_000_000_000_000L;

  private static final Pattern LIST_ID = Pattern.compile("(allergy|condition|procedure)/.*");

  private EncodedEvents() {}

  /** Gives the rows of the importer of release 0.3.0 their events. Other rows are unchanged. */
  public static List<Fact> addEvents(List<Fact> rows) {
    var result = new ArrayList<Fact>(rows.size());
    long deletionRevision = -1;
    for (Fact row : rows) {
      Filing filing = row.getFiling();
      RecordEvent.Builder event =
          filing.hasClock()
                  && !filing.hasEvent()
                  && decodeSecond(row.getRevision()) == filing.getClock().getSecond()
              ? decodeEvent(row)
              : null;
      if (event == null) {
        result.add(row);
        continue;
      }
      if (event.getAction() == RecordEvent.Action.CANCEL
          && !filing.hasInstance()
          && row.getRevision() == deletionRevision) {
        continue; // That importer's copy for a merged id, which the reducer reaches by itself.
      }
      deletionRevision =
          TIER + filing.getClock().getSecond() * SourceZones.REVISIONS_PER_SECOND + 1;
      result.add(row.toBuilder().setFiling(filing.toBuilder().setEvent(event)).build());
    }
    return result;
  }

  private static RecordEvent.@Nullable Builder decodeEvent(Fact row) {
    Filing filing = row.getFiling();
    String recordId = row.getRecordId();
    boolean isActive = FactContents.isActive(row);
    var event =
        RecordEvent.newBuilder()
            .setAction(
                !isActive
                    ? RecordEvent.Action.CANCEL
                    : filing.getInstance().getRole() == RecordInstance.Role.ORIGINAL
                        ? RecordEvent.Action.START
                        : RecordEvent.Action.CHANGE);
    if (recordId.startsWith("PV1/")) {
      boolean reopens = isActive && !row.hasValidTo() && row.getRevision() >= TIER;
      return event
          .setKind(RecordEvent.Kind.VISIT)
          .setAction(reopens ? RecordEvent.Action.REOPEN : event.getAction());
    }
    if (recordId.startsWith("RXE/")) {
      if (filing.getInherits() == Inheritance.CONTENT) {
        event.setAction(RecordEvent.Action.END);
      } else if (isActive && row.getRevision() >= TIER) {
        event.setAction(RecordEvent.Action.CHANGE);
      }
      return event.setKind(RecordEvent.Kind.ORDER);
    }
    String listId = row.getPrefix() ? recordId : filing.getClock().getPrefix();
    if (!LIST_ID.matcher(listId).matches() || !recordId.startsWith(listId)) {
      return null;
    }
    if (row.getPrefix()) {
      event.setAction(RecordEvent.Action.CLEAR);
    } else if (filing.getRestatementRevision() != 0) {
      event.setAction(
          row.getGroupPrefix().isEmpty()
              ? RecordEvent.Action.MENTION
              : RecordEvent.Action.SNAPSHOT);
    }
    if (listId.startsWith("condition/")) {
      listId =
          row.getGroupPrefix().isEmpty()
              ? recordId.substring(0, recordId.lastIndexOf('/') + 1)
              : row.getGroupPrefix();
    }
    return event.setKind(RecordEvent.Kind.LIST).setListId(listId);
  }

  /** Returns the recorded time, in seconds since the epoch, of a row with {@code revision}. */
  public static long decodeSecond(long revision) {
    return TIER / 2 < revision && revision < TIER
        ? TIER - 1 - revision
        : revision % TIER / SourceZones.REVISIONS_PER_SECOND;
  }
}
