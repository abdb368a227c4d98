package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.engine.patient.LifeDates;
import com.cireda.ledger.model.DeathStatement;
import com.cireda.ledger.model.DeathStatements;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a member's death from the statements about it, its merged members and its patients, and
 * plans a steward's further ones.
 *
 * <p>A source's report and a steward's confirmation of it are stored with the patient, and follow
 * it through a split. A steward's other statements are stored with the member that the request
 * names.
 */
final class FamilyDeaths {
  private static final int MAX_REMOVED_COUNT = 32;

  /** The members and patients as a request has planned them so far. */
  interface Store {
    Member getMember(String memberId);

    void putMember(Member member);

    /** Returns the default instance if the source has not described the patient. */
    SourcePatient getPatient(Identifier identifier);

    void putPatient(SourcePatient patient);
  }

  /** In order of precedence. */
  private enum Kind {
    OWN,
    MERGED,
    CONFIRMATION,
    REPORT
  }

  /**
   * One statement of a date of death.
   *
   * @param patient null unless the statement is stored with one
   * @param overruledSetter stores whether a steward has overruled the statement
   */
  private record Statement(
      Kind kind,
      @Nullable Identifier patient,
      long deceasedAt,
      long systemTime,
      boolean isOverruled,
      Consumer<Boolean> overruledSetter) {}

  private final Store store;
  private final String memberId;
  private final List<Identifier> identifiers;
  private final long systemTime;

  /**
   * Every member of the merge tree must have its {@code death_statements}, as {@link EarlierDeaths}
   * adds them.
   */
  FamilyDeaths(Store store, String memberId, List<Identifier> identifiers, long systemTime) {
    this.store = store;
    this.memberId = memberId;
    this.identifiers = identifiers;
    this.systemTime = systemTime;
  }

  /**
   * Returns the deaths of a member that is not merged away, and first stores the statements that an
   * earlier release omitted.
   */
  static FamilyDeaths of(Snapshot snapshot, Store store, String memberId) {
    var deaths =
        new FamilyDeaths(
            store, memberId, store.getMember(memberId).getIdentifiersList(), snapshot.asOf());
    EarlierDeaths.addStatements(snapshot, store, deaths.listMembers());
    return deaths;
  }

  /**
   * Returns whether {@link #updateMember} can change {@code member} if none of its patients has a
   * death.
   */
  static boolean hasDeathHistory(Member member) {
    return member.hasDeathStatements() || member.getDemographics().hasDeceasedAt();
  }

  OptionalLong findDeath() {
    return listStanding().stream().mapToLong(Statement::deceasedAt).findFirst();
  }

  boolean isStated(long deceasedAt) {
    return listStanding().stream().anyMatch(statement -> statement.deceasedAt() == deceasedAt);
  }

  /** Also counts the statements that a steward has removed. */
  boolean hasStatement(long deceasedAt) {
    return listStatements().stream().anyMatch(statement -> statement.deceasedAt() == deceasedAt);
  }

  /** Gives the date that an earlier release chose precedence over the other statements so far. */
  void retainDeath(long deceasedAt) {
    if (!findDeath().equals(OptionalLong.of(deceasedAt)) && isStated(deceasedAt)) {
      editStatements(memberId, statements -> statements.setRetained(createStatement(deceasedAt)));
    }
  }

  /** Stores the derived death in the member's demographics. */
  void updateMember() {
    Member.Builder member = store.getMember(memberId).toBuilder();
    member.getDemographicsBuilder().clearDeceasedAt();
    List<Statement> standing = listStanding();
    if (!standing.isEmpty()) {
      member.getDemographicsBuilder().setDeceasedAt(standing.getFirst().deceasedAt());
    }
    if (member.hasDeathStatements() || !listStatements().isEmpty()) {
      DeathStatements.Builder statements = member.getDeathStatementsBuilder().clearReporters();
      if (standing.stream().allMatch(statement -> statement.patient() != null)) {
        standing.stream().map(Statement::patient).distinct().forEach(statements::addReporters);
      }
      if (statements.getRetained().getDeceasedAt() != member.getDemographics().getDeceasedAt()) {
        statements.clearRetained();
      }
    }
    store.putMember(member.build());
  }

  /**
   * A steward states a death. One that is already reported is confirmed, so that it still follows
   * its identifier.
   */
  void recordDeath(long deceasedAt) {
    List<Statement> standing = listStanding();
    if (!findDeath().equals(OptionalLong.of(deceasedAt))) {
      addRemovals(
          standing.stream()
              .filter(
                  earlier -> earlier.kind() != Kind.REPORT && earlier.deceasedAt() != deceasedAt)
              .toList());
      editStatements(memberId, statements -> statements.setStated(createStatement(deceasedAt)));
    } else if (standing.getFirst().kind() == Kind.REPORT) {
      for (SourcePatient patient : listPatients()) {
        if (DeathReports.isStanding(patient)
            && patient.getCurrent().getDeceasedAt() == deceasedAt) {
          putConfirmation(patient, createStatement(deceasedAt));
        }
      }
    }
  }

  /** A steward states that the member is alive. */
  void removeDeath() {
    List<Statement> standing = listStanding();
    addRemovals(standing);
    standing.forEach(statement -> statement.overruledSetter().accept(true));
  }

  /** A steward vouches for a report of a date that was removed. */
  void cancelRemoval(long deceasedAt) {
    for (Member member : listMembers()) {
      if (member.hasDeathStatements()) {
        editStatements(
            member.getMemberId(),
            statements ->
                statements
                    .clearRemoved()
                    .addAllRemoved(
                        member.getDeathStatements().getRemovedList().stream()
                            .filter(removal ->
                                !LifeDates.isSameDeath(removal.getDeceasedAt(), deceasedAt))
                            .toList()));
      }
    }
  }

  /**
   * Reinstates the overruled statements that a split has separated from their removal, and returns
   * whether the death rests only on them. The steward may have meant either person.
   */
  boolean reinstateStatements() {
    boolean wasDeceased = findDeath().isPresent();
    List<DeathStatement> removals = listRemovals();
    listStatements().stream()
        .filter(statement -> statement.isOverruled() && !isRemoved(statement, removals))
        .forEach(statement -> statement.overruledSetter().accept(false));
    return !wasDeceased && findDeath().isPresent();
  }

  /**
   * Returns whether the death rests only on a steward's statement about this member at or after
   * {@code earliestTime}.
   */
  boolean isOnlyStatedSince(long earliestTime) {
    List<Statement> standing = listStanding();
    return standing.size() == 1
        && standing.getFirst().kind() == Kind.OWN
        && standing.getFirst().systemTime() >= earliestTime;
  }

  /**
   * The first statement decides: a steward's before a report, and the first report until its source
   * changes it.
   */
  private List<Statement> listStanding() {
    Demographics person = store.getMember(memberId).getDemographics();
    List<DeathStatement> removals = listRemovals();
    return listStatements().stream()
        .filter(statement ->
            !statement.isOverruled()
                && !isRemoved(statement, removals)
                && LifeDates.isPossibleDeath(person.getBirthDate(), statement.deceasedAt()))
        .sorted(
            Comparator.comparing(this::isOutranked)
                .thenComparing(Statement::kind)
                .thenComparingLong(
                    statement -> statement.kind() == Kind.REPORT ? statement.systemTime() : 0)
                // Releases before 0.5.0 stored no order of the reports.
                .thenComparing(statement ->
                    statement.kind() == Kind.REPORT
                        && statement.systemTime() == 0
                        && statement.deceasedAt() != person.getDeceasedAt())
                .thenComparingLong(
                    statement -> statement.kind() == Kind.MERGED ? 0 : statement.deceasedAt()))
        .toList();
  }

  /** The date that an earlier release chose holds until a steward states another. */
  private boolean isOutranked(Statement statement) {
    DeathStatements statements = store.getMember(memberId).getDeathStatements();
    return statements.hasRetained()
        && statement.deceasedAt() != statements.getRetained().getDeceasedAt()
        && (statement.kind() == Kind.REPORT
            || statement.systemTime() < statements.getRetained().getSystemTime());
  }

  /** A removal covers every report of its date, and a steward's earlier statements of it. */
  private static boolean isRemoved(Statement statement, List<DeathStatement> removals) {
    return removals.stream()
        .anyMatch(removal ->
            LifeDates.isSameDeath(removal.getDeceasedAt(), statement.deceasedAt())
                && (statement.kind() == Kind.REPORT
                    || statement.systemTime() < removal.getSystemTime()));
  }

  private List<Statement> listStatements() {
    var statements = new ArrayList<Statement>();
    for (Member member : listMembers()) {
      if (member.getDeathStatements().hasStated()) {
        DeathStatement stated = member.getDeathStatements().getStated();
        statements.add(
            new Statement(
                member.getMemberId().equals(memberId) ? Kind.OWN : Kind.MERGED,
                null,
                stated.getDeceasedAt(),
                stated.getSystemTime(),
                stated.getOverruled(),
                isOverruled ->
                    editStatements(
                        member.getMemberId(),
                        edited -> edited.getStatedBuilder().setOverruled(isOverruled))));
      }
    }
    for (SourcePatient patient : listPatients()) {
      Identifier id = patient.getIdentifier();
      DeathReports.findConfirmation(patient)
          .ifPresent(confirmation ->
              statements.add(
                  new Statement(
                      Kind.CONFIRMATION,
                      id,
                      confirmation.getDeceasedAt(),
                      confirmation.getSystemTime(),
                      confirmation.getOverruled(),
                      isOverruled ->
                          putConfirmation(
                              store.getPatient(id),
                              confirmation.toBuilder().setOverruled(isOverruled).build()))));
      if (patient.getCurrent().hasDeceasedAt()) {
        statements.add(
            new Statement(
                Kind.REPORT,
                id,
                patient.getCurrent().getDeceasedAt(),
                patient.getDeathReportedAt(),
                !DeathReports.isStanding(patient),
                isOverruled ->
                    store.putPatient(
                        store.getPatient(id).toBuilder()
                            .setDeathStatus(
                                isOverruled
                                    ? SourcePatient.DeathStatus.OVERRULED
                                    : SourcePatient.DeathStatus.EFFECTIVE)
                            .build())));
      }
    }
    return statements;
  }

  private List<DeathStatement> listRemovals() {
    return listMembers().stream()
        .flatMap(member -> member.getDeathStatements().getRemovedList().stream())
        .toList();
  }

  private void addRemovals(List<Statement> removed) {
    List<Long> dates = removed.stream().map(Statement::deceasedAt).distinct().toList();
    if (!dates.isEmpty()) {
      fixConfirmationTimes();
      editStatements(
          memberId,
          statements -> {
            List<DeathStatement> removals =
                Stream.concat(
                        statements.getRemovedList().stream()
                            .filter(removal -> !dates.contains(removal.getDeceasedAt())),
                        dates.stream().map(this::createStatement))
                    .toList();
            statements
                .clearRemoved()
                .addAllRemoved(
                    Iterables.skip(removals, Math.max(0, removals.size() - MAX_REMOVED_COUNT)));
          });
    }
  }

  /**
   * An earlier release's confirmation has the time of its patient's last change, so the next change
   * would make it newer than its removal.
   */
  private void fixConfirmationTimes() {
    for (SourcePatient patient : listPatients()) {
      if (patient.hasConfirmedDeceasedAt()) {
        DeathStatement confirmation = DeathReports.findConfirmation(patient).orElseThrow();
        putConfirmation(
            patient,
            confirmation.toBuilder().setSystemTime(confirmation.getSystemTime() - 1).build());
      }
    }
  }

  private DeathStatement createStatement(long deceasedAt) {
    return DeathStatement.newBuilder().setDeceasedAt(deceasedAt).setSystemTime(systemTime).build();
  }

  private void putConfirmation(SourcePatient patient, DeathStatement confirmation) {
    store.putPatient(
        patient.toBuilder().clearConfirmedDeceasedAt().setDeathConfirmation(confirmation).build());
  }

  private void editStatements(String editedId, Consumer<DeathStatements.Builder> editor) {
    Member.Builder member = store.getMember(editedId).toBuilder();
    editor.accept(member.getDeathStatementsBuilder());
    store.putMember(member.build());
  }

  private List<Member> listMembers() {
    return listMergeTree(store, memberId);
  }

  static List<Member> listMergeTree(Store store, String memberId) {
    return ImmutableList.copyOf(
        Traverser.<Member>forTree(
                parent -> Lists.transform(parent.getMergedFromList(), store::getMember))
            .depthFirstPreOrder(store.getMember(memberId)));
  }

  private List<SourcePatient> listPatients() {
    return identifiers.stream()
        .map(store::getPatient)
        .filter(SourcePatient::hasIdentifier)
        .toList();
  }
}
