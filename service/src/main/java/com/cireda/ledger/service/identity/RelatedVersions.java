package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.engine.catalog.Directory.MemberVersion;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a member, of every member that merges and splits have connected with it, and of
 * the deaths of their patients.
 */
final class RelatedVersions {
  /** {@code before} is null for the first version. */
  record MemberChange(@Nullable Member before, Member after) {
    boolean isIdentityChange() {
      return before != null && before.getIdentityVersion() != after.getIdentityVersion();
    }

    /** Whether the member lost an identifier or a merged member, and was not merged away. */
    boolean isDivision() {
      return before != null
          && before.getMergedInto().isEmpty()
          && after.getMergedInto().isEmpty()
          && !(listLostIdentifiers().isEmpty()
              && after.getMergedFromList().containsAll(before.getMergedFromList()));
    }

    List<Identifier> listLostIdentifiers() {
      return before == null ? List.of() : subtractIdentifiers(before, after);
    }

    private List<Identifier> listGainedIdentifiers() {
      return before == null ? after.getIdentifiersList() : subtractIdentifiers(after, before);
    }

    private static List<Identifier> subtractIdentifiers(Member member, Member other) {
      Set<Identifier> excluded = Set.copyOf(other.getIdentifiersList());
      return member.getIdentifiersList().stream().filter(id -> !excluded.contains(id)).toList();
    }
  }

  record PatientChange(SourcePatient before, SourcePatient after) {
    Identifier getIdentifier() {
      return after.getIdentifier();
    }

    /** Whether the source reported, redated or reversed a death. */
    boolean isNewReport() {
      return !DeathReports.hasEqualDeaths(before.getCurrent(), after.getCurrent());
    }
  }

  private final Snapshot snapshot;
  private final ListMultimap<Long, MemberChange> memberChanges = ArrayListMultimap.create();
  private final ListMultimap<Long, PatientChange> patientChanges = ArrayListMultimap.create();
  private final List<SourcePatient> initialPatients = new ArrayList<>();
  private final boolean hasDeath;

  RelatedVersions(Snapshot snapshot, String memberId) {
    this.snapshot = snapshot;
    var knownIds = new HashSet<>(List.of(memberId));
    for (var pendingIds = new ArrayDeque<>(knownIds); !pendingIds.isEmpty(); ) {
      readMember(pendingIds.remove()).stream().filter(knownIds::add).forEach(pendingIds::add);
    }
    List<SourcePatient> patients =
        getDirectory()
            .getSourcePatients()
            .listStored(
                knownIds.stream()
                    .flatMap(id -> snapshot.getMember(id).getIdentifiersList().stream())
                    .toList(),
                snapshot.asOf());
    hasDeath =
        patients.stream().anyMatch(DeathReports::hasDeathStatement)
            || memberChanges.values().stream()
                .anyMatch(change -> change.after().getDemographics().hasDeceasedAt());
    if (hasDeath) {
      patients.forEach(this::readPatient);
    }
  }

  /** If false, the patients have not been read. */
  boolean hasDeath() {
    return hasDeath;
  }

  /** Returns whether a member had the death of {@code person} before {@code systemTime}. */
  boolean hasDeathBefore(long systemTime, Demographics person) {
    return memberChanges.entries().stream()
        .filter(entry -> entry.getKey() < systemTime)
        .anyMatch(entry ->
            DeathReports.hasEqualDeaths(entry.getValue().after().getDemographics(), person));
  }

  /** Lists the patients before their first version, which releases before 0.3.0 did not store. */
  List<SourcePatient> listInitialPatients() {
    return initialPatients;
  }

  /** Oldest first. */
  List<Long> listTimes() {
    return ImmutableSortedSet.copyOf(Sets.union(memberChanges.keySet(), patientChanges.keySet()))
        .asList();
  }

  List<MemberChange> listMemberChanges(long systemTime) {
    return memberChanges.get(systemTime);
  }

  List<PatientChange> listPatientChanges(long systemTime) {
    return patientChanges.get(systemTime);
  }

  /** Returns the ids of the members that its versions connect it with. */
  private Set<String> readMember(String memberId) {
    var relatedIds = new LinkedHashSet<String>();
    Member before = null;
    for (MemberVersion version :
        new MemberHistory(snapshot, memberId).streamVersions().toList().reversed()) {
      var change = new MemberChange(before, version.member());
      long time = version.systemTime();
      memberChanges.put(time, change);
      relatedIds.add(version.member().getMergedInto());
      relatedIds.addAll(version.member().getMergedFromList());
      // One entry moves identifiers between only two members.
      if (before == null || change.isIdentityChange()) {
        Stream.concat(
                streamHolder(change.listGainedIdentifiers(), time - 1),
                streamHolder(change.listLostIdentifiers(), time))
            .forEach(relatedIds::add);
      }
      before = version.member();
    }
    relatedIds.remove("");
    return relatedIds;
  }

  private Stream<String> streamHolder(List<Identifier> identifiers, long systemTime) {
    return identifiers.stream()
        .limit(1)
        .flatMap(id -> Stream.ofNullable(getDirectory().getLinkedMemberId(id, systemTime)));
  }

  private void readPatient(SourcePatient latest) {
    Identifier id = latest.getIdentifier();
    SourcePatient after = latest;
    while (after.getChangedAt() != 0) {
      SourcePatient before =
          getDirectory().getSourcePatients().getVersion(id, after.getChangedAt() - 1);
      if (DeathReports.hasDeathStatement(before) || DeathReports.hasDeathStatement(after)) {
        patientChanges.put(after.getChangedAt(), new PatientChange(before, after));
      }
      after = before;
    }
    initialPatients.add(after.toBuilder().setIdentifier(id).build());
  }

  private Directory getDirectory() {
    return snapshot.catalog().getDirectory();
  }
}
