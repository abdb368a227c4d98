package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.catalog.MemberIdentity;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.MatchGrade;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.patient.matching.MatchPolicy;
import com.cireda.ledger.core.patient.matching.Person;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.EnumSet;
import java.util.Objects;

/** Collects the quarantine items that flag members when an automatic link may be another's. */
public final class DoubtedLinks {
  /** Adds items, by source id, and their markers to an entry. */
  public interface ItemEffects {
    void addItems(Snapshot snapshot, ListMultimap<String, QuarantineItem> items, Proposal proposal);
  }

  private final Snapshot snapshot;
  private final Directory directory;
  private final ListMultimap<String, QuarantineItem> itemsBySource = ArrayListMultimap.create();

  public DoubtedLinks(Snapshot snapshot) {
    this.snapshot = snapshot;
    directory = snapshot.catalog().getDirectory();
  }

  /** Omits the items that were opened before. */
  public ListMultimap<String, QuarantineItem> getItemsBySource() {
    return itemsBySource;
  }

  /** Flags both sides of each link that this new or changed member would have prevented. */
  public void checkMember(String memberId) {
    Member rival = Objects.requireNonNull(directory.readMember(memberId, snapshot.asOf()));
    for (Link link : new AutomaticLinks(snapshot).listDoubtedLinks(rival)) {
      addItem(
          link.getIdentifier(), "link-" + computeDigest(link, rival), describeDoubt(link, rival));
      flagRival(link, rival);
    }
  }

  /** Flags the members whom a refused statement describes. Its sender flags the linked one. */
  void checkStatement(Link link, PatientStatement statement) {
    flagNumberHolders(link, Person.of(statement.demographics(), statement.strongIds()));
  }

  /** Flags each link whose evidence {@code proposal} removes, and the members that it may be. */
  public DoubtedLinks checkProposal(Proposal proposal) {
    CatalogChange change =
        snapshot.catalog().getMatchIndexes().getPatients().isEmpty()
            ? null
            : proposal.buildCatalogChange();
    if (change == null) {
      return this;
    }
    for (LinkEvidence.Loss loss : new LinkEvidence(snapshot, change).listLosses()) {
      Identifier patient = loss.patient().getIdentifier();
      Link link =
          Link.newBuilder().setIdentifier(patient).setMemberId(loss.member().getMemberId()).build();
      addItem(
          patient,
          "evidence-" + Keys.computeDigest(Keys.formatHolder(patient) + '\0' + snapshot.asOf()),
          "%s was linked automatically to member '%s', but the member's numbers, name, birth date or multiple birth no longer support that; split it if it is another person, and then resolve this item"
              .formatted(IdentityPlan.describeIdentifier(patient), link.getMemberId()));
      flagNumberHolders(link, Person.of(loss.patient()));
      if (change.hasIdentityChange()) {
        // The evidence has left with the other side.
        change.getMembersList().stream()
            .filter(
                member -> member.getMemberId().equals(change.getIdentityChange().getIntoMemberId()))
            .filter(member -> !member.getMemberId().equals(link.getMemberId()))
            .forEach(target -> flagRival(link, target));
      }
    }
    return this;
  }

  private void flagNumberHolders(Link link, Person person) {
    person.strongIds().stream()
        .map(id -> directory.getStrongIds().getHolders(id, snapshot.asOf()))
        .flatMap(holders -> directory.listMemberIds(holders, snapshot.asOf()).stream())
        .filter(memberId -> !memberId.equals(link.getMemberId()))
        .map(snapshot::getMember)
        .filter(member ->
            MatchPolicy.gradeComparison(
                    MemberIdentity.of(directory, member, snapshot.asOf()).compareWith(person))
                == MatchGrade.PROBABLE)
        .forEach(rival -> flagRival(link, rival));
  }

  private void flagRival(Link link, Member rival) {
    rival.getIdentifiersList().stream()
        .filter(id -> snapshot.getEnvironment().sources().containsKey(id.getSourceId()))
        .findFirst()
        .ifPresent(
            id -> addItem(id, "rival-" + computeDigest(link, rival), describeDoubt(link, rival)));
  }

  private static String computeDigest(Link link, Member rival) {
    return Keys.computeDigest(Keys.formatHolder(link.getIdentifier()) + '\0' + rival.getMemberId());
  }

  private static String describeDoubt(Link link, Member rival) {
    return "%s was linked automatically to member '%s', but may be member '%s'; split it if so, and then resolve this item"
        .formatted(
            IdentityPlan.describeIdentifier(link.getIdentifier()),
            link.getMemberId(),
            rival.getMemberId());
  }

  private void addItem(Identifier patient, String itemId, String cause) {
    QuarantineItem item =
        QuarantineItem.newBuilder()
            .setQuarantineId(itemId)
            .setCause(cause)
            .setDisputesDeath(!itemId.startsWith("rival-"))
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
