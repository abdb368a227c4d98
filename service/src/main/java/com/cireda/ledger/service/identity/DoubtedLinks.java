package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.patient.matching.Comparison;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.engine.patient.matching.NameAgreement;
import com.cireda.ledger.engine.patient.matching.Person;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Collects the quarantine items that flag members when an automatic link may be another's. */
public final class DoubtedLinks {
  /** Adds items, by source id, and their markers to an entry. */
  public interface ItemEffects {
    void addItems(Snapshot snapshot, ListMultimap<String, QuarantineItem> items, Proposal proposal);
  }

  private final Snapshot snapshot;

  private final LinkItems items;

  public DoubtedLinks(Snapshot snapshot) {
    this.snapshot = snapshot;
    items = new LinkItems(snapshot);
  }

  /** Omits the items that were opened before. */
  public ListMultimap<String, QuarantineItem> getItemsBySource() {
    return items.getOpenedBySource();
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
   * same cause, and closes the items of the others.
   */
  public LinkItems checkMember(String memberId) {
    var links = new AutomaticLinks(snapshot);
    Member member = links.getView().getMember(memberId);
    for (SourcePatient patient : links.getView().listPatients(member)) {
      if (links.getView().isUnconfirmed(patient, member)) {
        links
            .findDoubt(patient, member)
            .ifPresentOrElse(
                doubt ->
                    flagStoredLink(
                        new LinkEvidence.Loss(member, patient, doubt), /* isNewDoubt= */ false),
                () -> items.closeItems(patient.getIdentifier()));
      }
    }
    return items;
  }

  /**
   * Returns the item for the doubt that the link of {@code identifier} had at {@code systemTime},
   * unless an item has named its cause.
   */
  public Optional<QuarantineItem> findEarlierItem(Identifier identifier, long systemTime) {
    var links = new AutomaticLinks(snapshot.rewindTo(systemTime));
    SourcePatient patient = links.getView().getPatient(identifier);
    Optional.ofNullable(links.getView().findMemberId(identifier))
        .map(links.getView()::getMember)
        .filter(member -> links.getView().isUnconfirmed(patient, member))
        .flatMap(member ->
            links
                .findDoubt(patient, member)
                .map(doubt -> new LinkEvidence.Loss(member, patient, doubt)))
        .ifPresent(loss ->
            flagLink(loss, LinkItems.formatLinkSeries(identifier), /* isNewDoubt= */ false));
    return getItemsBySource().values().stream().findFirst();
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
    var loss = new LinkEvidence.Loss(member, described, doubt.get());
    String series = LinkItems.formatStatementSeries(known.getIdentifier());
    streamRivals(loss).forEach(rival -> flagRival(loss, rival, "rival-" + series + '_'));
    return Optional.of(flagLink(loss, series, /* isNewDoubt= */ false));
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
      flagStoredLink(loss, /* isNewDoubt= */ true);
      if (change.hasIdentityChange()) {
        // The evidence has left with the other side.
        change.getMembersList().stream()
            .filter(
                member -> member.getMemberId().equals(change.getIdentityChange().getIntoMemberId()))
            .forEach(target ->
                flagRival(
                    loss, target, LinkItems.formatRivalPrefix(loss.patient().getIdentifier())));
      }
    }
    items.claimReusedItems(proposal);
    return this;
  }

  private void flagStoredLink(LinkEvidence.Loss loss, boolean isNewDoubt) {
    Identifier patient = loss.patient().getIdentifier();
    streamRivals(loss)
        .forEach(rival -> flagRival(loss, rival, LinkItems.formatRivalPrefix(patient)));
    flagLink(loss, LinkItems.formatLinkSeries(patient), isNewDoubt);
  }

  /** A resolved item counts for its cause, until the link has held again. */
  @CanIgnoreReturnValue
  private String flagLink(LinkEvidence.Loss loss, String series, boolean isNewDoubt) {
    Identifier patient = loss.patient().getIdentifier();
    String cause = describeLoss(loss, loss.doubt().cause());
    return items.openItem(
        patient.getSourceId(),
        series,
        createItem(patient, cause).setDoubtsLink(true),
        resolved -> !isNewDoubt && resolved.getCause().equals(cause));
  }

  private Stream<Member> streamRivals(LinkEvidence.Loss loss) {
    var view = new MatchView(snapshot, CatalogChange.getDefaultInstance());
    Person person = Person.of(loss.patient());
    return Stream.concat(
        loss.doubt().rivals().stream().map(rival -> view.getSurvivor(rival.getMemberId())),
        person.strongIds().stream()
            .map(view::getHolders)
            .filter(holders -> holders.getOmittedCount() == 0)
            .flatMap(holders -> view.listMembers(holders, loss.patient().getIdentifier()).stream())
            .filter(member ->
                MatchPolicy.gradeComparison(
                        view.readIdentity(member).compareWith(person),
                        MatchPolicy.getVersion(snapshot.getEnvironment().engineVersion()))
                    == MatchGrade.PROBABLE));
  }

  private void flagRival(LinkEvidence.Loss loss, Member rival, String seriesPrefix) {
    // Release 0.4.0 gave its item this id.
    String earlierId =
        "rival-"
            + Keys.computeDigest(
                Keys.formatHolder(loss.patient().getIdentifier()) + '\0' + rival.getMemberId());
    IdentityPlan.findRegisteredIdentifier(snapshot, rival)
        .filter(id ->
            !rival.getMemberId().equals(loss.member().getMemberId())
                && snapshot
                        .catalog()
                        .getQuarantine()
                        .get(id.getSourceId(), earlierId, snapshot.asOf())
                    == null)
        .ifPresent(id ->
            items.openItem(
                id.getSourceId(),
                seriesPrefix + Keys.computeDigest(rival.getMemberId()),
                createItem(
                    id, describeLoss(loss, "it may be member '" + rival.getMemberId() + "'")),
                _ -> true));
  }

  private static String describeLoss(LinkEvidence.Loss loss, String cause) {
    return "%s was linked automatically to member '%s', but %s; split it if it is another person, and then resolve this item"
        .formatted(
            IdentityPlan.describeIdentifier(loss.patient().getIdentifier()),
            loss.member().getMemberId(),
            cause);
  }

  /** Returns an item without an id that flags every rule. */
  static QuarantineItem.Builder createItem(Identifier patient, String cause) {
    return QuarantineItem.newBuilder()
        .setCause(cause)
        .addPatientIds(patient.getPatientId())
        .addAllTypes(EnumSet.range(Fact.Type.LAB, Fact.Type.CLAIM));
  }
}
