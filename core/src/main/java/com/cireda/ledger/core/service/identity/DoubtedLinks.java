package com.cireda.ledger.core.service.identity;

import com.cireda.ledger.core.catalog.Directory;
import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Fact;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.MatchGrade;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.QuarantineItem;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.DemographicMatch;
import com.cireda.ledger.core.patient.PatientStatement;
import com.cireda.ledger.core.patient.matching.BlockingKeys;
import com.cireda.ledger.core.patient.matching.Comparison;
import com.cireda.ledger.core.patient.matching.MatchPolicy;
import com.cireda.ledger.core.patient.matching.NameAgreement;
import com.cireda.ledger.core.patient.matching.Person;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.storage.Keys;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the quarantine items that flag members when an automatic link may be another's. */
public final class DoubtedLinks {
  /** Adds items, by source id, and their markers to an entry. */
  public interface ItemEffects {
    void addItems(Snapshot snapshot, ListMultimap<String, QuarantineItem> items, Proposal proposal);
  }

  private final Snapshot snapshot;

  private final ListMultimap<String, QuarantineItem> itemsBySource = ArrayListMultimap.create();

  public DoubtedLinks(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Omits the items that were opened before. */
  public ListMultimap<String, QuarantineItem> getItemsBySource() {
    return itemsBySource;
  }

  /**
   * Lists the members whose automatic links depend on one of {@code memberIds} or {@code
   * strongIds}, or that may have a probable patient through them.
   */
  public static Set<String> listDependentMembers(
      Snapshot snapshot, Collection<String> memberIds, Collection<String> strongIds) {
    var view = new MatchView(snapshot, CatalogChange.getDefaultInstance());
    var dependentIds = new LinkedHashSet<String>();
    var numbers = new LinkedHashSet<>(strongIds);
    for (String memberId : memberIds) {
      Member survivor = view.getSurvivor(memberId);
      dependentIds.add(survivor.getMemberId());
      numbers.addAll(view.readIdentity(survivor).getStrongIds());
      Demographics person = view.getMember(memberId).getDemographics();
      view.listNamesakes(BlockingKeys.listDateKeys(Person.of(person, List.of()))).stream()
          .filter(
              namesake -> namesake.getDemographics().getBirthDate().equals(person.getBirthDate()))
          .forEach(
              namesake -> dependentIds.add(view.getSurvivor(namesake.getMemberId()).getMemberId()));
    }
    Directory directory = snapshot.catalog().getDirectory();
    numbers.forEach(
        id -> dependentIds.addAll(directory.listMemberIds(view.getHolders(id), snapshot.asOf())));
    return dependentIds;
  }

  /**
   * Flags each of the member's automatic links that does not hold, unless an item has named the
   * same cause.
   */
  public DoubtedLinks checkMember(String memberId) {
    var links = new AutomaticLinks(snapshot);
    Member member = links.getView().getMember(memberId);
    for (SourcePatient patient : links.getView().listPatients(member)) {
      if (links.getView().isUnconfirmed(patient, member)) {
        links
            .findDoubt(patient, member)
            .ifPresent(doubt ->
                flagLink(new LinkEvidence.Loss(member, patient, doubt), /* isNewDoubt= */ false));
      }
    }
    return this;
  }

  /**
   * Flags the automatic link of {@code known} if the patient, as {@code statement} describes it,
   * would not have been linked, and returns the id of the item.
   */
  Optional<String> checkStatement(SourcePatient known, PatientStatement statement, Member member) {
    if (known.getMatchedMemberId().isEmpty()) {
      return Optional.empty();
    }
    Demographics.Builder merged =
        known.getCurrent().toBuilder().mergeFrom(statement.demographics());
    if (DemographicMatch.compareDates(merged.getBirthDate(), known.getCurrent().getBirthDate())
        == DemographicMatch.Agreement.PARTIAL) {
      merged.setBirthDate(known.getCurrent().getBirthDate());
    }
    SourcePatient described =
        known.toBuilder()
            .setCurrent(merged)
            .setMiddleName(statement.mergeMiddleName(known))
            .setMultipleBirth(known.getMultipleBirth() || statement.isMultipleBirth())
            .clearStrongIds()
            .addAllStrongIds(statement.mergeStrongIds(known, /* isOutdated= */ false))
            .build();
    Person before = Person.of(known);
    Person after = Person.of(described);
    if (after.equals(before)) {
      return Optional.empty();
    }
    var links =
        new AutomaticLinks(
            snapshot,
            CatalogChange.newBuilder().addMembers(member).addSourcePatients(described).build());
    Optional<AutomaticLinks.Doubt> doubt =
        links.getView().isUnconfirmed(known, member)
            ? links.findDoubt(described, member)
            : Optional.empty();
    Comparison withItself = Comparison.of(before, after);
    // A link that was in doubt before has its item, and its patient's records are still accepted.
    if (doubt.isEmpty()
        || (withItself.name() == NameAgreement.SAME
            && MatchPolicy.permitsLink(withItself)
            && after.isMultipleBirth() == before.isMultipleBirth()
            && after.strongIds().size() <= before.strongIds().size()
            && new AutomaticLinks(snapshot).findDoubt(known, member).isPresent())) {
      return Optional.empty();
    }
    return Optional.of(
        flagLink(new LinkEvidence.Loss(member, described, doubt.get()), /* isNewDoubt= */ false));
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
      flagLink(loss, /* isNewDoubt= */ true);
      if (change.hasIdentityChange()) {
        // The evidence has left with the other side.
        change.getMembersList().stream()
            .filter(
                member -> member.getMemberId().equals(change.getIdentityChange().getIntoMemberId()))
            .forEach(target -> flagRival(loss, target));
      }
    }
    return this;
  }

  /**
   * A link has at most one open item. A resolved one counts for its cause, until the link has held
   * again.
   */
  @CanIgnoreReturnValue
  private String flagLink(LinkEvidence.Loss loss, boolean isNewDoubt) {
    flagRivals(loss);
    Identifier patient = loss.patient().getIdentifier();
    String cause = describeLoss(loss, loss.doubt().cause());
    for (int number = 0; ; number++) {
      String itemId =
          ItemReferences.LINK_PREFIX
              + Keys.computeDigest(Keys.formatHolder(patient) + '\0' + number);
      QuarantineItem stored = findItem(patient, itemId);
      if (stored == null) {
        itemsBySource.put(
            patient.getSourceId(),
            createItem(patient, itemId, cause).setDisputesDeath(true).build());
        return itemId;
      }
      if (stored.getResolution().isEmpty() || (!isNewDoubt && stored.getCause().equals(cause))) {
        return itemId;
      }
    }
  }

  private void flagRivals(LinkEvidence.Loss loss) {
    var view = new MatchView(snapshot, CatalogChange.getDefaultInstance());
    Person person = Person.of(loss.patient());
    Stream.concat(
            loss.doubt().rivals().stream().map(rival -> view.getSurvivor(rival.getMemberId())),
            person.strongIds().stream()
                .map(view::getHolders)
                .filter(holders -> holders.getOmittedCount() == 0)
                .flatMap(
                    holders -> view.listMembers(holders, loss.patient().getIdentifier()).stream())
                .filter(member ->
                    MatchPolicy.gradeComparison(view.readIdentity(member).compareWith(person))
                        == MatchGrade.PROBABLE))
        .forEach(rival -> flagRival(loss, rival));
  }

  private void flagRival(LinkEvidence.Loss loss, Member rival) {
    String itemId =
        "rival-"
            + Keys.computeDigest(
                Keys.formatHolder(loss.patient().getIdentifier()) + '\0' + rival.getMemberId());
    IdentityPlan.findRegisteredIdentifier(snapshot, rival)
        .filter(id ->
            !rival.getMemberId().equals(loss.member().getMemberId())
                && findItem(id, itemId) == null)
        .filter(id ->
            itemsBySource.get(id.getSourceId()).stream()
                .noneMatch(item -> item.getQuarantineId().equals(itemId)))
        .ifPresent(id ->
            itemsBySource.put(
                id.getSourceId(),
                createItem(
                        id,
                        itemId,
                        describeLoss(loss, "it may be member '" + rival.getMemberId() + "'"))
                    .build()));
  }

  private static String describeLoss(LinkEvidence.Loss loss, String cause) {
    return "%s was linked automatically to member '%s', but %s; split it if it is another person, and then resolve this item"
        .formatted(
            IdentityPlan.describeIdentifier(loss.patient().getIdentifier()),
            loss.member().getMemberId(),
            cause);
  }

  private @Nullable QuarantineItem findItem(Identifier patient, String itemId) {
    return snapshot.catalog().getQuarantine().get(patient.getSourceId(), itemId, snapshot.asOf());
  }

  private static QuarantineItem.Builder createItem(
      Identifier patient, String itemId, String cause) {
    return QuarantineItem.newBuilder()
        .setQuarantineId(itemId)
        .setCause(cause)
        .addPatientIds(patient.getPatientId())
        .addAllTypes(EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM));
  }
}
