package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.patient.DeathReports;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Plans one request's links of unlinked patients to existing members, again after a void entry. */
public final class LinkPlan {
  private final EnrolmentPlan enrolments = new EnrolmentPlan(/* isStewardEdit= */ false);
  private final DoubtedLinks.ItemEffects enrolmentEffects;

  public LinkPlan(DoubtedLinks.ItemEffects enrolmentEffects) {
    this.enrolmentEffects = enrolmentEffects;
  }

  /** The caller has established that each patient is that member, or its survivor. */
  public Proposal createProposal(Snapshot snapshot, List<Link> requested) {
    if (requested.isEmpty()) {
      return new Proposal();
    }
    List<Link> links =
        requested.stream()
            .map(link ->
                link.toBuilder()
                    .setMemberId(
                        snapshot
                            .catalog()
                            .getDirectory()
                            .resolveMerges(link.getMemberId(), snapshot.asOf()))
                    .build())
            .toList();
    var members = new LinkedHashMap<String, Member.Builder>();
    for (Link link : links) {
      members
          .computeIfAbsent(link.getMemberId(), id -> Member.newBuilder().setMemberId(id))
          .addIdentifiers(link.getIdentifier());
    }
    Proposal proposal =
        enrolments.createProposal(
            snapshot,
            members.values().stream()
                .map(member -> new MemberPatch(member.build(), false, false, true))
                .toList());
    for (int index = 0; index < links.size(); index++) {
      Link link = links.get(index);
      String namedId = requested.get(index).getMemberId();
      SourcePatient patient =
          snapshot
              .catalog()
              .getDirectory()
              .getSourcePatients()
              .getVersion(link.getIdentifier(), snapshot.asOf());
      SourcePatient linked = patient.hasCurrent() ? acceptDescription(patient, link) : patient;
      if (!namedId.equals(link.getMemberId())) {
        linked =
            linked.toBuilder()
                .setIdentifier(link.getIdentifier())
                .setNamedMemberId(namedId)
                .build();
      }
      if (patient.hasCurrent() || !linked.equals(patient)) {
        proposal.editCatalog().addSourcePatients(linked);
      }
    }
    addRules(links, proposal);
    enrolmentEffects.addItems(snapshot, enrolments.getDeathDisputes(), proposal);
    return proposal;
  }

  /** Returns {@code member} as a link of {@code identifier} would leave it. */
  public static Member previewMember(Snapshot snapshot, Member member, Identifier identifier) {
    var planned = new PlannedIdentities(snapshot);
    Member.Builder linked = member.toBuilder().addIdentifiers(identifier);
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.DEATH_STATEMENTS)) {
      DeathReports.applyEarliest(
          linked.getDemographicsBuilder(), Stream.of(planned.getPatient(identifier)));
      return linked.build();
    }
    planned.putMember(linked.build());
    FamilyDeaths.of(snapshot, planned, member.getMemberId()).updateMember();
    return planned.getMember(member.getMemberId());
  }

  /** Otherwise the source's next record, with the same typing error, would be quarantined. */
  static SourcePatient acceptDescription(SourcePatient patient, Link link) {
    return patient.toBuilder()
        .setMemberId(link.getMemberId())
        .setMatchedMemberId(link.hasRule() ? link.getMemberId() : "")
        .clearAccepted()
        .addAccepted(patient.getCurrent().toBuilder().clearDeceasedAt())
        .clearCorrections()
        .clearHints()
        .build();
  }

  /** Copies the rules of {@code links} to the same links in {@code proposal}. */
  static void addRules(List<Link> links, Proposal proposal) {
    if (!links.isEmpty()) {
      var linksByIdentifier = Maps.uniqueIndex(links, Link::getIdentifier);
      for (Link.Builder planned : proposal.editCatalog().getLinksBuilderList()) {
        planned.mergeFrom(linksByIdentifier.getOrDefault(planned.getIdentifier(), planned.build()));
      }
    }
  }
}
