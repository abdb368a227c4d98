package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IndexBuild;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The automatic links that are made in the entry of a patient's first statement. */
final class InlineLinks {
  /** Far below the limit of a member, which would refuse the whole request. */
  private static final int MAX_PLAIN_LINK_COUNT = 200;

  private final Snapshot snapshot;
  private final String sourceId;
  private final PatientChanges changes;
  private final List<AutomaticLinks.Decision> automaticLinks = new ArrayList<>();

  InlineLinks(Snapshot snapshot, String sourceId, PatientChanges changes) {
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.changes = changes;
  }

  /**
   * Links the request's plain cases at once, so that their facts need not move later, and returns
   * their patient ids. The matcher decides the others.
   */
  Set<String> linkMatchingPatients(boolean isSnapshotCurrent) {
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.PATIENT_MATCHING)) {
      return Set.of();
    }
    Multiset<String> strongIds = HashMultiset.create();
    List<SourcePatient> patients = changes.listChangedPatients();
    patients.forEach(patient -> strongIds.addAll(patient.getStrongIdsList()));
    var finder = new AutomaticLinks(snapshot);
    boolean mayReadOtherMembers =
        isSnapshotCurrent
            && snapshot
                .catalog()
                .getIndexBuilds()
                .isComplete(IndexBuild.Index.MEMBERS, snapshot.asOf());
    var linkedIds = new HashSet<String>();
    for (SourcePatient patient : patients) {
      Identifier identifier = patient.getIdentifier();
      if (identifier.getSourceId().equals(sourceId)
          && !changes.getStoredPatient(identifier.getPatientId()).hasIdentifier()
          && !patient.getCurrent().hasDeceasedAt()
          && patient.getStrongIdsList().stream().allMatch(id -> strongIds.count(id) == 1)
          && changes.findLinkedMember(identifier.getPatientId()) == null
          && !snapshot.catalog().getProbableMatches().hasFacts(identifier, snapshot.asOf())
          && finder.findLink(patient, mayReadOtherMembers).filter(this::addLink).isPresent()) {
        changes.putPatient(LinkPlan.acceptDescription(patient, automaticLinks.getLast().link()));
        linkedIds.add(identifier.getPatientId());
      }
    }
    return linkedIds;
  }

  private boolean addLink(AutomaticLinks.Decision decision) {
    Link link = decision.link();
    Member member = snapshot.getMember(link.getMemberId());
    if (changes.hasChangedMember(member.getMemberId())
        || member.getIdentifiersCount() + member.getMergedFromCount() >= MAX_PLAIN_LINK_COUNT) {
      return false;
    }
    changes.putMember(member.toBuilder().addIdentifiers(link.getIdentifier()).build());
    automaticLinks.add(decision);
    return true;
  }

  void addEvidence(Proposal proposal) {
    LinkPlan.addRules(Lists.transform(automaticLinks, AutomaticLinks.Decision::link), proposal);
    automaticLinks.forEach(decision -> decision.claimEvidence(proposal));
  }
}
