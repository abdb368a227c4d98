package com.cireda.ledger.service.ingestion;

import com.cireda.ledger.engine.catalog.SourcePatients;
import com.cireda.ledger.engine.patient.DemographicMatch;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.records.splits.SplitSides;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Finds the aliases whose numbers an enrolment links to another member than their patient's. */
final class LinkedAliases {
  private LinkedAliases() {}

  /** Returns the equivalent splits, and claims the holders that they take records from. */
  static List<SplitSides> listSplits(Snapshot snapshot, Proposal proposal) {
    CatalogChange change =
        Objects.requireNonNullElse(
            proposal.buildCatalogChange(), CatalogChange.getDefaultInstance());
    SourcePatients patients = snapshot.catalog().getDirectory().getSourcePatients();
    var hasPatientsBySource = new HashMap<String, Boolean>();
    var memberIdsByIdentifier = new LinkedHashMap<Identifier, String>();
    for (Link link : change.getLinksList()) {
      if (hasPatientsBySource.computeIfAbsent(
          link.getIdentifier().getSourceId(), patients::hasPatients)) {
        memberIdsByIdentifier.put(link.getIdentifier(), link.getMemberId());
      }
    }
    Map<String, Member> members = Maps.uniqueIndex(change.getMembersList(), Member::getMemberId);
    var holdersByPatient = new LinkedHashMap<Identifier, Map<String, String>>();
    memberIdsByIdentifier.forEach((number, memberId) -> {
      for (SourcePatient alias :
          patients.listAliases(number.getSourceId(), number.getPatientId())) {
        Identifier patient = number.toBuilder().setPatientId(alias.getAliasOf()).build();
        String holder = memberIdsByIdentifier.getOrDefault(patient, getHolder(snapshot, patient));
        Member aliased = members.getOrDefault(holder, snapshot.findMember(holder));
        var match =
            DemographicMatch.of(
                Objects.requireNonNull(members.get(memberId)).getDemographics(),
                aliased == null
                    ? patients.get(patient.getSourceId(), patient.getPatientId()).getCurrent()
                    : aliased.getDemographics());
        // Otherwise the plain number is another authority's, and the alias stays in force.
        boolean replacesAlias =
            alias.getIdentifier().equals(number)
                || (aliased == null ? !match.isContradiction() : match.isConfirmation());
        if (replacesAlias && !holder.equals(memberId)) {
          holdersByPatient
              .computeIfAbsent(patient, _ -> new TreeMap<>(Map.of(patient.getPatientId(), holder)))
              .put(number.getPatientId(), memberId);
        }
      }
    });
    var splits = new ArrayList<SplitSides>();
    holdersByPatient.forEach((patient, nextHolders) -> {
      String holder = getHolder(snapshot, patient);
      proposal.claimExclusive(ClaimKeys.hashMember(holder));
      var split =
          IdentityChange.newBuilder()
              .setChangeId("enrolment of " + nextHolders.keySet())
              .setFromMemberId(holder);
      splits.add(new SplitSides(snapshot, split.build(), patient.getSourceId(), nextHolders));
    });
    return splits;
  }

  private static String getHolder(Snapshot snapshot, Identifier patient) {
    return snapshot.getHolder(patient.getSourceId(), patient.getPatientId());
  }
}
