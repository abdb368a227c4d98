package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.patient.matching.Person;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientGrade;
import com.cireda.ledger.model.SourcePatient;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;

/** Keeps the indexes of patient matching up to date, and queues the matcher's tasks. */
public final class MatchIndexes {
  private final Directory directory;
  private final MemberIndex members;
  private final PatientIndex patients;
  private final StrongIdIndex strongIds;
  private final PatientGrades grades;
  private final MatchQueue queue;
  private final ProbableMatches probableMatches;

  MatchIndexes(
      KeyValueReader reader,
      Directory directory,
      LongToIntFunction policyVersions,
      long openedAt,
      CacheSizes cacheSizes) {
    this.directory = directory;
    members = new MemberIndex(reader, directory);
    patients = new PatientIndex(reader);
    strongIds = directory.getStrongIds();
    grades = new PatientGrades(reader);
    queue = new MatchQueue(reader);
    probableMatches =
        new ProbableMatches(reader, directory, patients, policyVersions, openedAt, cacheSizes);
  }

  public MemberIndex getMembers() {
    return members;
  }

  public PatientIndex getPatients() {
    return patients;
  }

  public PatientGrades getGrades() {
    return grades;
  }

  public MatchQueue getQueue() {
    return queue;
  }

  ProbableMatches getProbableMatches() {
    return probableMatches;
  }

  /** {@code routedHolders} are those of the entry's facts that the catalog routed. */
  void applyChange(
      CatalogChange change,
      List<String> routedHolders,
      long systemTime,
      int engineVersion,
      KeyValueWriter writer) {
    new Update(change, systemTime, engineVersion, writer)
        .applyChange(probableMatches.applyChange(change, routedHolders, systemTime, writer));
  }

  /** One entry. Its reads return the state before it. */
  private final class Update {
    private final CatalogChange change;
    private final long systemTime;
    private final KeyValueWriter writer;

    /** Whether to queue what an existing link, or a member's probable patients, depend on. */
    private final boolean checksLinks;

    private final PatientGrades.Editor gradeEditor;
    private final StrongIdIndex.Editor strongIdEditor;
    private final Map<Identifier, String> newLinks = new HashMap<>();
    private final Set<Identifier> queuedPatients = new LinkedHashSet<>();
    private final Set<String> queuedMemberIds = new LinkedHashSet<>();
    private final Set<String> queuedStrongIds = new TreeSet<>();

    Update(CatalogChange change, long systemTime, int engineVersion, KeyValueWriter writer) {
      checksLinks = EngineFeature.CHECKED_LINKS.isEnabledIn(engineVersion);
      this.change = change;
      this.systemTime = systemTime;
      this.writer = writer;
      gradeEditor = grades.new Editor(systemTime, writer);
      strongIdEditor = strongIds.new Editor(systemTime);
    }

    void applyChange(Set<Identifier> newCharts) {
      applyLinks();
      for (String memberId : change.getMatchProgress().getEarlierMemberIdsList()) {
        indexMember(
            Member.getDefaultInstance(),
            Objects.requireNonNull(directory.readMember(memberId, systemTime - 1)));
      }
      change.getMembersList().forEach(this::applyMember);
      applyPatients(newCharts);
      for (PatientGrade next : change.getMatchProgress().getGradesList()) {
        PatientGrade previous = grades.findGrade(next.getIdentifier());
        if (previous != null && !newLinks.containsKey(next.getIdentifier())) {
          gradeEditor.replaceGrade(next.getIdentifier(), previous, next.getGrade());
        }
      }
      if (change.getDistinctPatient().hasIdentifier()) {
        queuedPatients.add(change.getDistinctPatient().getIdentifier());
        if (checksLinks) {
          queuedMemberIds.add(change.getDistinctPatient().getMemberId());
        }
      }
      queuedPatients.addAll(change.getMatchProgress().getQueued().getPatientsList());
      queuedMemberIds.addAll(change.getMatchProgress().getQueued().getMemberIdsList());
      gradeEditor.writeCounts();
      strongIdEditor.writeHolders(this::getHolder, writer);
      queue.removeTasks(change.getMatchProgress().getTaskKeysList(), systemTime, writer);
      // A number that has lost holders may no longer count as a placeholder.
      queuedStrongIds.forEach(strongId -> probableMatches.invalidateKey(strongId, systemTime));
      if (!patients.isEmpty()) {
        queue.addTasks(queuedPatients, queuedMemberIds, queuedStrongIds, systemTime, writer);
      }
    }

    private void applyLinks() {
      var hasUnlinkedBySource = new HashMap<String, Boolean>();
      for (Link link : change.getLinksList()) {
        Identifier identifier = link.getIdentifier();
        newLinks.put(identifier, link.getMemberId());
        if (link.hasRule()) {
          gradeEditor.addAutomaticLink(link);
          // From now on a new member may put a link in doubt.
          patients.markUsed(writer);
        }
        boolean hasUnlinked =
            hasUnlinkedBySource.computeIfAbsent(
                identifier.getSourceId(),
                sourceId -> grades.getLatestCounts(sourceId).getUnlinkedCount() > 0);
        PatientGrade previous = hasUnlinked ? grades.findGrade(identifier) : null;
        if (previous != null) {
          gradeEditor.replaceGrade(identifier, previous, null);
          if (checksLinks && previous.getGrade() == MatchGrade.PROBABLE) {
            queuedPatients.add(identifier);
          }
          for (String strongId : getStoredPatient(identifier).getStrongIdsList()) {
            strongIdEditor.markLinked(strongId);
            queuedStrongIds.add(strongId);
          }
        }
      }
    }

    private void applyMember(Member member) {
      Member previous =
          Objects.requireNonNullElse(
              directory.readMember(member.getMemberId(), systemTime - 1),
              Member.getDefaultInstance());
      boolean hasOtherDemographics =
          !PlainNames.listSpellings(member).equals(PlainNames.listSpellings(previous));
      if (hasOtherDemographics) {
        indexMember(previous, member);
      }
      strongIdEditor.replaceMember(previous, member);
      if (hasOtherDemographics
          || !member.getStrongIdsList().equals(previous.getStrongIdsList())
          || !member.getRemovedStrongIdsList().equals(previous.getRemovedStrongIdsList())
          || member.getIdentityVersion() != previous.getIdentityVersion()) {
        queuedMemberIds.add(member.getMemberId());
      }
    }

    private void indexMember(Member previous, Member member) {
      members.addMember(member, writer);
      if (checksLinks) {
        strongIdEditor.replaceNamesake(previous, member);
      }
    }

    private void applyPatients(Set<Identifier> newCharts) {
      var changed = new LinkedHashMap<Identifier, SourcePatient>();
      change.getSourcePatientsList().forEach(next -> changed.put(next.getIdentifier(), next));
      var identifiers = new LinkedHashSet<>(changed.keySet());
      identifiers.addAll(newCharts);
      identifiers.addAll(change.getMatchProgress().getEarlierPatientsList());
      for (Identifier identifier : identifiers) {
        SourcePatient previous = getStoredPatient(identifier);
        SourcePatient patient = changed.getOrDefault(identifier, previous);
        strongIdEditor.replacePatient(previous, patient, change.hasIdentityChange());
        String holder = getHolder(identifier);
        boolean isLinked = Keys.isMember(holder);
        Set<String> previousIds = Set.copyOf(previous.getStrongIdsList());
        // A new unlinked holder of a number can only prevent links.
        Set<String> nextIds = new HashSet<>(patient.getStrongIdsList());
        queuedStrongIds.addAll(
            isLinked
                ? Sets.symmetricDifference(previousIds, nextIds)
                : Sets.difference(previousIds, nextIds));
        if (checksLinks
            && !patient.equals(previous)
            && !Person.of(patient).equals(Person.of(previous))) {
          queuedStrongIds.addAll(nextIds);
          if (isLinked && !nextIds.containsAll(previousIds)) {
            queuedMemberIds.add(holder);
          }
        }
        if (isLinked) {
          probableMatches.invalidateKey(holder, systemTime);
        } else if (patient.getAliasOf().isEmpty() || newCharts.contains(identifier)) {
          applyUnlinked(identifier, previous, patient, newCharts.contains(identifier));
        }
      }
    }

    private void applyUnlinked(
        Identifier identifier, SourcePatient previous, SourcePatient patient, boolean isNewChart) {
      boolean isNew = grades.findGrade(identifier) == null;
      if (isNew) {
        gradeEditor.replaceGrade(identifier, null, MatchGrade.UNMATCHED);
      }
      List<Person> descriptions = Person.listDescriptions(patient);
      boolean isChanged =
          isNew
              || (!patient.equals(previous)
                  && !descriptions.equals(Person.listDescriptions(previous)));
      boolean isAnonymous = descriptions.stream().allMatch(Person::isAnonymous);
      if (isChanged && !isAnonymous) {
        patients.addPatient(
            identifier,
            patient,
            isNew ? List.of() : BlockingKeys.listKeys(previous),
            systemTime,
            writer);
      }
      if (isAnonymous
          ? checksLinks && isChanged && !isNew
          : isChanged || (checksLinks && isNewChart)) {
        queuedPatients.add(identifier);
      }
      if (isNewChart || (isChanged && probableMatches.hasFacts(identifier, systemTime))) {
        descriptions.forEach(person -> probableMatches.invalidateMatches(person, systemTime));
      }
    }

    private SourcePatient getStoredPatient(Identifier identifier) {
      return directory.getSourcePatients().get(identifier.getSourceId(), identifier.getPatientId());
    }

    /** A replica may or may not see this entry's own links before they are committed. */
    private String getHolder(Identifier identifier) {
      String memberId = newLinks.get(identifier);
      return memberId != null
          ? memberId
          : directory.getHolder(
              identifier.getSourceId(), identifier.getPatientId(), systemTime - 1);
    }
  }
}
