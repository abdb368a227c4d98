package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableSet;
import java.io.UncheckedIOException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.IdType;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the references that a translation follows by rewriting the resource, so that a
 * quarantined resource can be replayed without its bundle. The narrowest scope that has the target
 * decides: the bundle, the file, the export, then the import.
 */
public final class References {
  static final Set<String> WITHDRAWN_STATUSES = Set.of("cancelled", "entered-in-error");

  private static final String IMPORT_SCOPE = "";
  private static final String ANY_SERVER = "*";

  /** Keeps a reference from matching a resource of the other type. */
  private static final String PATIENT_PREFIX = "Patient ";

  private static final String IDENTIFIER_PREFIX = "Identifier ";
  private static final String WITHDRAWN_PREFIX = "Withdrawn ";
  private static final String RELATIVE_PREFIX = "RelatedPerson ";
  private static final String CLAIM_PREFIX = "Claim ";
  private static final String LABELS_PREFIX = "Labels ";

  private static final Set<String> MEDICATION_FIELDS =
      Set.of("code", "status", "ingredient", "modifierExtension");

  private static final Set<String> CLAIM_TYPES = Set.of("Claim", "ExplanationOfBenefit");
  private static final String CONTAINED_ID = "referenced-medication";

  private static final String TEST_LABEL = "HTEST";

  private record Match(String url, ReferenceTarget target) {}

  private final Map<String, String> targets;
  private final Map<String, String> medicationUses;
  private final List<String> fileScopes;
  private final Downloads downloads;
  private final PatientIdentifiers identifiers;
  private final List<String> baseUrls = new ArrayList<>();

  /** The base URLs of all of the import's files. */
  private final Set<String> knownBaseUrls;

  /** Whether a bundle, patient or medication of the import has security labels. */
  private final AtomicBoolean hasLabels;

  public References() {
    this(PatientIdentifiers.NONE);
  }

  /** Keeps the targets in memory, which suits a short text. */
  public References(PatientIdentifiers identifiers) {
    this(new HashMap<>(), new HashMap<>(), identifiers);
  }

  /**
   * Uses two empty maps, which grow with the input.
   *
   * @param medicationUses receives, by resource URL, the input of {@link #findMedicationChange}, or
   *     an empty string if the resource depends on no Medication
   */
  public References(
      Map<String, String> targets,
      Map<String, String> medicationUses,
      PatientIdentifiers identifiers) {
    this(
        targets,
        medicationUses,
        List.of(IMPORT_SCOPE),
        new HashSet<>(),
        new AtomicBoolean(),
        new Downloads(),
        identifiers);
  }

  private References(
      Map<String, String> targets,
      Map<String, String> medicationUses,
      List<String> fileScopes,
      Set<String> knownBaseUrls,
      AtomicBoolean hasLabels,
      Downloads downloads,
      PatientIdentifiers identifiers) {
    this.identifiers = identifiers;
    this.downloads = downloads;
    this.targets = targets;
    this.medicationUses = medicationUses;
    this.fileScopes = fileScopes;
    this.knownBaseUrls = knownBaseUrls;
    this.hasLabels = hasLabels;
  }

  /** Returns the view of one file. The ids are unique in the import and have no spaces. */
  public References selectFile(String fileId, String exportId) {
    return new References(
        targets,
        medicationUses,
        List.of(fileId, exportId, IMPORT_SCOPE),
        knownBaseUrls,
        hasLabels,
        downloads,
        identifiers);
  }

  /**
   * Declares that absolute references under {@code baseUrl} name this source's own resources. The
   * first is the server of the entries that name none.
   */
  public References addBaseUrl(@Nullable String baseUrl) {
    if (baseUrl != null) {
      baseUrls.add(baseUrl.replaceFirst("/$", ""));
      knownBaseUrls.add(baseUrls.getLast());
    }
    return this;
  }

  /**
   * Lazily returns the URL and {@link MedicationUse#formatVersion()} of each server's Medication.
   */
  public Iterable<Map.Entry<String, String>> listMedicationVersions() {
    String suffix = formatKey("", IMPORT_SCOPE);
    return FluentIterable.from(targets.entrySet())
        .filter(entry ->
            entry.getKey().endsWith(suffix) && ReferenceTarget.parse(entry.getValue()).isOnServer())
        .transform(entry ->
            Map.entry(
                entry.getKey().substring(0, entry.getKey().length() - suffix.length()),
                MedicationUse.formatVersion(
                    parseJson(ReferenceTarget.parse(entry.getValue()).value()))));
  }

  /** Returns a record for quarantine, if this import changes the drug that a resource took. */
  public Optional<FeedRecord> findMedicationChange(String medicationUse) {
    var use = MedicationUse.parse(medicationUse);
    return Optional.ofNullable(targets.get(formatKey(IMPORT_SCOPE, use.medicationUrl())))
        .flatMap(target -> use.findChange(ReferenceTarget.parse(target)));
  }

  /** Returns the base URL of the entry's server, or an empty string. */
  String getServer(JsonNode entry) {
    for (JsonNode url : List.of(entry.path("fullUrl"), entry.path("request").path("url"))) {
      String baseUrl =
          url.asText().startsWith("http") ? new IdType(url.asText()).getBaseUrl() : null;
      if (baseUrl != null) {
        return baseUrl;
      }
    }
    return baseUrls.isEmpty() ? "" : baseUrls.getFirst();
  }

  /** {@code bundleIds} are the bundles of the file that enclose {@code entry}, innermost first. */
  void addEntry(JsonNode entry, List<String> bundleIds) {
    JsonNode resource = entry.path("resource");
    String fullUrl = entry.path("fullUrl").asText();
    String id = resource.path("id").asText(getUrlId(fullUrl));
    String type = resource.path("resourceType").asText();
    String value = id;
    if (type.equals("Medication")) {
      value = resource.<ObjectNode>deepCopy().retain(MEDICATION_FIELDS).toString();
      addLabels(resource, listScopes(bundleIds), "Medication/" + id);
      if (!fullUrl.isEmpty()) {
        addLabels(resource, listUrlScopes(fullUrl, bundleIds), fullUrl);
      }
      boolean isOnServer = fullUrl.isEmpty() || fullUrl.startsWith("http");
      putTarget(
          listScopes(bundleIds),
          formatUrl(getServer(entry), type, id),
          new ReferenceTarget(isOnServer, isOnServer ? getUpdateTime(resource) : 0, value));
      if (!getServer(entry).isEmpty()) {
        putTarget(
            listScopes(bundleIds),
            formatUrl(ANY_SERVER, type, id),
            new ReferenceTarget(false, 0, value));
      }
    } else if (!type.equals("Patient")) {
      if (type.equals("RelatedPerson")) {
        markUrl(RELATIVE_PREFIX, fullUrl, bundleIds);
      } else if (CLAIM_TYPES.contains(type) && !fullUrl.isEmpty() && !fullUrl.startsWith("http")) {
        putTarget(
            listUrlScopes(fullUrl, bundleIds),
            CLAIM_PREFIX + fullUrl,
            new ReferenceTarget(false, 0, type + "/" + id));
      } else if (type.equals("Observation")
          && WITHDRAWN_STATUSES.contains(resource.path("status").asText())) {
        markUrl(WITHDRAWN_PREFIX, fullUrl, bundleIds);
        markUrl(WITHDRAWN_PREFIX, formatUrl(getServer(entry), type, id), bundleIds);
      }
      return;
    } else if (!id.isEmpty() && !isTestData(bundleIds)) {
      addIdentifiers(resource, id, listScopes(bundleIds));
      addLabels(resource, listScopes(bundleIds), "Patient/" + id);
    }
    if (!fullUrl.isEmpty() && !fullUrl.equals(formatUrl(getServer(entry), "Medication", id))) {
      putTarget(
          listUrlScopes(fullUrl, bundleIds),
          type.equals("Patient") ? PATIENT_PREFIX + fullUrl : fullUrl,
          new ReferenceTarget(false, 0, value));
    }
  }

  /** Any other URL than these, such as resource:0, has a meaning only in its bundle. */
  private List<String> listUrlScopes(String fullUrl, List<String> bundleIds) {
    List<String> scopes = listScopes(bundleIds);
    return fullUrl.startsWith("urn:") || fullUrl.startsWith("http") ? scopes : scopes.subList(0, 1);
  }

  /** The security labels of {@code bundle} cover its entries. */
  void addBundleLabels(JsonNode bundle, String bundleId) {
    addLabels(bundle, listScopes(List.of(bundleId)).subList(0, 1), "");
  }

  private void addLabels(JsonNode resource, List<String> scopes, String url) {
    ArrayNode codings = MetaLabels.selectCodings(resource);
    if (!codings.isEmpty()) {
      hasLabels.set(true);
      // Of two versions with different labels, neither makes a reference ambiguous.
      scopes.forEach(scope ->
          targets.put(
              formatKey(scope, LABELS_PREFIX + url),
              new ReferenceTarget(false, 0, codings.toString()).format()));
    }
  }

  /** Copies to {@code resource} the labels of {@code urls}; an empty one means its bundles. */
  private void inheritLabels(ObjectNode resource, List<String> scopes, List<String> urls) {
    for (String scope : scopes) {
      for (String url : urls) {
        String target = targets.get(formatKey(scope, LABELS_PREFIX + url));
        if (target != null) {
          MetaLabels.addCodings(resource, parseJson(ReferenceTarget.parse(target).value()));
        }
      }
    }
  }

  private void resolveClaim(JsonNode reference, List<String> scopes) {
    Match match = findMatch(scopes, List.of(CLAIM_PREFIX + reference.path("reference").asText()));
    if (match != null && reference instanceof ObjectNode object) {
      object.put("reference", match.target().value());
    }
  }

  private void markUrl(String prefix, String url, List<String> bundleIds) {
    if (!url.isEmpty()) {
      putTarget(listScopes(bundleIds), prefix + url, new ReferenceTarget(false, 0, ""));
    }
  }

  private boolean isMarked(String prefix, JsonNode reference, String server, List<String> scopes) {
    String url = reference.path("reference").asText();
    return findMatch(scopes, List.of(prefix + url, prefix + server + "/" + url)) != null;
  }

  private void addIdentifiers(JsonNode patient, String patientId, List<String> scopes) {
    var tokens = new ArrayList<String>();
    for (JsonNode identifier : patient.path("identifier")) {
      var token = IdentifierToken.of(identifier);
      if (token.value().isEmpty()) {
        continue;
      }
      for (String key : ImmutableSet.of(token.format(), token.value())) {
        putTarget(
            List.of(scopes.getFirst(), IMPORT_SCOPE),
            IDENTIFIER_PREFIX + key,
            new ReferenceTarget(false, 0, patientId));
      }
      tokens.add(token.format());
    }
    identifiers.addPatient(patientId, tokens);
  }

  /**
   * Returns the patients that an identifier in {@code resource} may name, if it did not resolve.
   */
  List<String> listPossiblePatients(JsonNode resource) {
    return IdentifierToken.findInReference(
            resource.path(resource.has("patient") ? "patient" : "subject"))
        .stream()
        .flatMap(token ->
            Stream.concat(
                Stream.of(token.value()), identifiers.listPatientIds(token.format()).stream()))
        .toList();
  }

  /** Throws {@link InvalidRecordException} if a reference has several targets. */
  void resolveReferences(ObjectNode resource, JsonNode entry, List<String> bundleIds) {
    String fullUrl = entry.path("fullUrl").asText();
    if (!resource.has("id") && !fullUrl.isEmpty()) {
      resource.put("id", getUrlId(fullUrl));
    }
    String server = getServer(entry);
    List<String> scopes = listScopes(bundleIds);
    resolvePatient(resource.path("subject"), server, scopes);
    resolvePatient(resource.path("patient"), server, scopes);
    resource.path("link").forEach(link -> resolvePatient(link.path("other"), server, scopes));
    for (JsonNode focus : resource.path("focus")) {
      if (focus instanceof ObjectNode object && isMarked(RELATIVE_PREFIX, focus, server, scopes)) {
        object.put("type", "RelatedPerson");
      } else {
        resolvePatient(focus, server, scopes);
      }
    }
    // A withdrawn report leaves in doubt only the results that the import does not withdraw.
    if (resource.path("result") instanceof ArrayNode results
        && WITHDRAWN_STATUSES.contains(resource.path("status").asText())) {
      results.removeIf(result -> isMarked(WITHDRAWN_PREFIX, result, server, scopes));
    }
    if (resource.has("medicationReference") || resource.has("medicationCodeableConcept")) {
      resolveMedication(resource, server, scopes);
    }
    if (resource.has("related")) {
      resource.path("related").forEach(related -> resolveClaim(related.path("claim"), scopes));
    }
    // A UUID that is the claim's id needs no resolution, and a quarantine item keeps its id.
    if (resource.path("claim") instanceof ObjectNode claim) {
      ObjectNode resolved = claim.deepCopy();
      resolveClaim(resolved, scopes);
      if (!getUrlId(resolved.path("reference").asText())
          .equals(getUrlId(claim.path("reference").asText()))) {
        resource.set("claim", resolved);
      }
    }
    if (hasLabels.get()) {
      inheritLabels(
          resource,
          scopes,
          List.of("", "Patient/" + ResourceTranslator.Outline.of(resource).patientId()));
    }
  }

  /** Notes what a resource says about the completeness of its download. */
  void addDocument(JsonNode document) {
    downloads.addResource(document);
  }

  /** Returns how the input so far shows that it is incomplete, if it does. */
  public Optional<String> findDownloadFailure() {
    return downloads.findFailure();
  }

  void addTestBundle(String bundleId) {
    targets.put(
        formatKey(TEST_LABEL, listScopes(List.of(bundleId)).getFirst()),
        ReferenceTarget.AMBIGUOUS.format());
  }

  boolean isTestData(List<String> bundleIds) {
    return listScopes(bundleIds).stream()
        .limit(bundleIds.size())
        .anyMatch(scope -> targets.containsKey(formatKey(TEST_LABEL, scope)));
  }

  /** A deleted resource no longer depends on a Medication. */
  void addDeletion(JsonNode entry) {
    var id = new IdType(entry.path("request").path("url").asText());
    if (id.hasResourceType() && id.hasIdPart() && id.getResourceType().startsWith("Medication")) {
      medicationUses.put(formatUrl(getServer(entry), id.getResourceType(), id.getIdPart()), "");
    }
  }

  static JsonNode parseJson(String text) {
    try {
      return FhirReader.MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void resolveMedication(ObjectNode resource, String server, List<String> scopes) {
    String url = resource.path("medicationReference").path("reference").asText();
    Match match = url.isEmpty() ? null : findMatch(scopes, listMedicationUrls(url, server));
    JsonNode medication = parseJson(match == null ? "" : match.target().value());
    for (JsonNode contained : resource.path("contained")) {
      if (url.equals("#" + contained.path("id").asText())) {
        medication = contained;
      }
    }
    if (medication.isMissingNode() && !url.isEmpty()) {
      return;
    }
    MetaLabels.addCodings(resource, MetaLabels.selectCodings(medication));
    if (match != null && hasLabels.get()) {
      inheritLabels(resource, scopes, List.of(url, "Medication/" + new IdType(url).getIdPart()));
    }
    if (medication.has("code")
        && !medication.has("ingredient")
        && !medication.has("modifierExtension")
        && !medication.path("status").asText().equals("entered-in-error")) {
      resource.remove("medicationReference");
      resource.set("medicationCodeableConcept", medication.get("code"));
    } else if (match != null
        && (!resource.has("contained") || resource.get("contained").isArray())) {
      medication
          .path("ingredient")
          .forEach(ingredient -> resolveIngredient(ingredient, server, scopes));
      resource
          .withArrayProperty("contained")
          .add(((ObjectNode) medication).put("resourceType", "Medication").put("id", CONTAINED_ID));
      resource.withObjectProperty("medicationReference").put("reference", "#" + CONTAINED_ID);
    }
    var outline = ResourceTranslator.Outline.of(resource);
    String resourceUrl = formatUrl(server, outline.type(), resource.path("id").asText());
    medicationUses.put(
        resourceUrl,
        match != null && match.target().isOnServer() && outline.patientId() != null
            ? new MedicationUse(
                    resourceUrl,
                    match.url(),
                    match.target().updatedAt(),
                    MedicationUse.listCodes(medication),
                    medication.path("ingredient").size(),
                    outline.patientId(),
                    outline.factTypes())
                .format()
            : "");
  }

  private void resolveIngredient(JsonNode ingredient, String server, List<String> scopes) {
    Match match =
        findMatch(
            scopes,
            listMedicationUrls(
                ingredient.path("itemReference").path("reference").asText(), server));
    JsonNode code = match == null ? null : parseJson(match.target().value()).get("code");
    if (code != null && ingredient instanceof ObjectNode object) {
      object.remove("itemReference");
      object.set("itemCodeableConcept", code);
    }
  }

  /** Returns the URLs that {@code url} may mean, best first. None is another server's. */
  private List<String> listMedicationUrls(String url, String server) {
    var id = new IdType(url);
    if (!"Medication".equals(id.getResourceType()) || !id.hasIdPart()) {
      return List.of(url);
    }
    String baseUrl = Objects.requireNonNullElse(id.getBaseUrl(), server);
    return (isLocal(id, server)
            ? Stream.of(baseUrl, baseUrl.isEmpty() ? ANY_SERVER : server, "")
            : Stream.of(baseUrl))
        .map(candidate -> formatUrl(candidate, "Medication", id.getIdPart()))
        .toList();
  }

  private boolean isLocal(IdType id, String server) {
    return !id.hasBaseUrl() || baseUrls.contains(id.getBaseUrl()) || id.getBaseUrl().equals(server);
  }

  /** Drops the version, and the base of this source's own server. */
  private String toLocalUrl(String url, String server) {
    var id = new IdType(url);
    if (!id.hasResourceType() || !id.hasIdPart()) {
      return url;
    }
    return (isLocal(id, server) || knownBaseUrls.contains(id.getBaseUrl())
            ? id.toUnqualifiedVersionless()
            : id.toVersionless())
        .getValue();
  }

  private void resolvePatient(JsonNode reference, String server, List<String> scopes) {
    if (!(reference instanceof ObjectNode object)) {
      return;
    }
    String stated = object.path("reference").textValue();
    if (stated != null && stated.contains("?")) {
      object.put(
          "reference",
          (stated.startsWith(server + "/") ? stated.substring(server.length() + 1) : stated)
              .replaceFirst("^Patient\\?_id=([\\w.-]+)$", "Patient/$1"));
    } else if (stated != null) {
      String url = toLocalUrl(stated, server);
      Match match = findMatch(scopes, List.of(PATIENT_PREFIX + url));
      object.put("reference", match == null ? url : "Patient/" + match.target().value());
    }
    IdentifierToken.findInReference(object)
        .flatMap(token -> findPatientId(token.format(), scopes))
        .ifPresent(patientId -> object.put("reference", "Patient/" + patientId));
  }

  private Optional<String> findPatientId(String token, List<String> scopes) {
    for (String scope : scopes) {
      String target = targets.get(formatKey(scope, IDENTIFIER_PREFIX + token));
      if (target != null) {
        return Optional.of(ReferenceTarget.parse(target))
            .filter(patient -> !patient.equals(ReferenceTarget.AMBIGUOUS))
            .map(ReferenceTarget::value);
      }
    }
    List<String> storedIds = identifiers.listPatientIds(token);
    return storedIds.size() == 1 && identifiers.hasIdentifier(storedIds.getFirst(), token)
        ? Optional.of(storedIds.getFirst())
        : Optional.empty();
  }

  private @Nullable Match findMatch(List<String> scopes, List<String> urls) {
    for (String scope : scopes) {
      for (String url : urls) {
        String text = targets.get(formatKey(scope, url));
        if (text != null) {
          var target = ReferenceTarget.parse(text);
          if (target.equals(ReferenceTarget.AMBIGUOUS)) {
            throw new InvalidRecordException(
                "the reference '" + urls.getFirst() + "' matches several different resources");
          }
          return new Match(url, target);
        }
      }
    }
    return null;
  }

  private void putTarget(List<String> scopes, String url, ReferenceTarget target) {
    for (String scope : scopes) {
      targets.merge(
          formatKey(scope, url),
          target.format(),
          (stored, _) -> ReferenceTarget.parse(stored).mergeWith(target).format());
    }
  }

  private List<String> listScopes(List<String> bundleIds) {
    return Stream.concat(
            bundleIds.stream().map(id -> fileScopes.getFirst() + "/" + id), fileScopes.stream())
        .toList();
  }

  private static long getUpdateTime(JsonNode resource) {
    String time = resource.path("meta").path("lastUpdated").asText();
    try {
      return time.isEmpty() ? 0 : OffsetDateTime.parse(time).toInstant().toEpochMilli();
    } catch (DateTimeParseException _) {
      return 0;
    }
  }

  private static String formatKey(String scope, String url) {
    return url + " " + scope;
  }

  private static String formatUrl(String server, String type, String id) {
    return (server.isEmpty() ? "" : server + "/") + type + "/" + id;
  }

  private static String getUrlId(String url) {
    return url.substring(Math.max(url.lastIndexOf('/'), url.lastIndexOf(':')) + 1);
  }
}
