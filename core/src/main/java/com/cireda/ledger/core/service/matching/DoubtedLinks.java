package com.cireda.ledger.core.service.matching;

import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.identity.AutomaticLinks;
import com.cireda.ledger.core.service.identity.IdentityPlan;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;

/**
 * Flags both members if a twin is enrolled after an automatic link that it would have prevented.
 */
final class DoubtedLinks {
  private final Snapshot snapshot;
  private final ListMultimap<String, QuarantineItem> itemsBySource = ArrayListMultimap.create();

  private DoubtedLinks(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns, by source id, the items about these changed members that were never opened. */
  static ListMultimap<String, QuarantineItem> listItems(Snapshot snapshot, List<String> memberIds) {
    var links = new DoubtedLinks(snapshot);
    for (String memberId : memberIds) {
      links.checkMember(
          Objects.requireNonNull(
              snapshot.catalog().getDirectory().readMember(memberId, snapshot.asOf())));
    }
    return links.itemsBySource;
  }

  private void checkMember(Member rival) {
    for (Link link : new AutomaticLinks(snapshot).listDoubtedLinks(rival)) {
      String cause =
          "%s was linked automatically to member '%s', but may be member '%s'; split it if so, and then resolve this item"
              .formatted(
                  IdentityPlan.describeIdentifier(link.getIdentifier()),
                  link.getMemberId(),
                  rival.getMemberId());
      String subject = Keys.formatHolder(link.getIdentifier()) + '\0' + rival.getMemberId();
      addItem(link.getIdentifier(), "link-" + Keys.computeDigest(subject), cause);
      rival.getIdentifiersList().stream()
          .filter(id -> snapshot.getEnvironment().sources().containsKey(id.getSourceId()))
          .limit(1)
          .forEach(id -> addItem(id, "rival-" + Keys.computeDigest(subject), cause));
    }
  }

  private void addItem(Identifier patient, String itemId, String cause) {
    QuarantineItem item =
        QuarantineItem.newBuilder()
            .setQuarantineId(itemId)
            .setCause(cause)
            .addPatientIds(patient.getPatientId())
            .addAllTypes(EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM))
            .build();
    if (snapshot.catalog().getQuarantine().get(patient.getSourceId(), itemId, snapshot.asOf())
            == null
        && !itemsBySource.containsEntry(patient.getSourceId(), item)) {
      itemsBySource.put(patient.getSourceId(), item);
    }
  }
}
