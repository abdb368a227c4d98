openapi: 3.1.0
info:
  title: Cireda Ledger
  version: "1"
  description: |
    Every node serves this API. Every write to the ledger is atomic and answers with its
    `systemTime`, and is idempotent, given an `Idempotency-Key` where it takes one.
    The roles that may call an operation are listed in its security requirement; a device or a
    source may only name itself in a path.

    Bodies may be compressed with zstd or gzip in both directions. A null field in a request counts
    as absent. Unknown fields are refused, except in a sync and in CDS Hooks requests.
paths:
  /v1/devices/{deviceId}/sync:
    parameters:
      - $ref: "#/components/parameters/deviceId"
    post:
      operationId: sync
      summary: Upload actions; receive verdicts, signed packages and recalls
      description: The application/x-protobuf bodies are SyncRequest and SyncReply of /sync.proto.
      security: [token: [device]]
      parameters:
        - $ref: "#/components/parameters/prefer"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SyncRequest"}}, application/x-protobuf: {}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SyncReply"}}, application/x-protobuf: {}}
        "202":
          description: The actions are saved through `acknowledgedThrough`; resend them for the verdicts.
          content: {application/json: {schema: {$ref: "#/components/schemas/SyncReply"}}, application/x-protobuf: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices/{deviceId}/access:
    parameters:
      - $ref: "#/components/parameters/deviceId"
    post:
      operationId: grantUnscheduledAccess
      summary: Record an audited unscheduled visit, so that the next sync carries the member's package; at most 40 members per clinician in 24 hours
      security: [token: [device]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AccessRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AccessReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices/{deviceId}/read-notices:
    parameters:
      - $ref: "#/components/parameters/deviceId"
    post:
      operationId: markNoticesRead
      summary: Keep notices that the clinician has read from their later syncs, on any device
      security: [token: [device]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReadNotices"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices/{deviceId}/news:
    parameters:
      - $ref: "#/components/parameters/deviceId"
    post:
      operationId: awaitNews
      summary: Wait until the device should sync for a critical alert, a recall or a changed visit
      security: [token: [device]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [after]
              properties:
                after: {$ref: "#/components/schemas/Time", description: The systemTime of the last sync with packages.}
                waitSeconds: {type: integer, minimum: 1, maximum: 50, default: 50}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [news], properties: {news: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/clinicians/{clinicianId}/access-limit:
    parameters:
      - {name: clinicianId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    get:
      operationId: getAccessLimit
      summary: How many members without a visit the clinician may open in 24 hours
      security: [token: [admin, auditor, steward]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AccessLimit"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setAccessLimit
      summary: Change that limit, as for a clinician on call
      security: [token: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AccessLimit"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices/{deviceId}/storage-key:
    parameters:
      - $ref: "#/components/parameters/deviceId"
    post:
      operationId: issueStorageKey
      summary: Get the keys that seal the clinician's data on a tablet
      security: [token: [device]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/StorageKey"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices/{deviceId}/relay:
    parameters:
      - $ref: "#/components/parameters/deviceId"
    post:
      operationId: relayActions
      summary: Upload sealed actions under the device id and clinician that recorded them; without actions, only check for a restore
      security: [token: [device]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RelayRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RelayReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sealed-actions:
    post:
      operationId: uploadSealedActions
      summary: Upload a locked or expired tablet's sealed actions; a revoked device gets 401
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SealedUpload"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SealedUploadReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sealing-key:
    get:
      operationId: getSealingKey
      summary: The public key to which tablets seal their actions
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SealingKeyReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /.well-known/jwks.json:
    get:
      operationId: getKeySet
      summary: Public keys that verify packages, including the next one
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/KeySet"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources:
    get:
      operationId: listSources
      summary: Sources and their freshness
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SourceList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    put:
      operationId: putSource
      summary: Register or reconfigure a source; omitted fields keep their values
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SourceRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getSource
      summary: One source
      security: [token: [admin, auditor, steward, source]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SourceReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/observations:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    post:
      operationId: ingest
      summary: Save observations, a watermark and quarantine changes together
      security: [token: [source]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ObservationBatch"}}}
      responses:
        "200":
          description: The write is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/BatchReceipt"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/quarantine:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    get:
      operationId: listQuarantined
      summary: Open quarantine items, which flag their patients or else hold the source's watermark
      security: [token: [admin, auditor, steward, source]]
      parameters:
        - {name: holdsWatermark, in: query, description: "Keeps the items that hold the watermark, or the others.", schema: {type: boolean}}
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/QuarantinePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/quarantined-facts:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    get:
      operationId: listQuarantinedFacts
      summary: Rows that exceeded a chart limit, oldest first
      security: [token: [admin, steward, source]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FactPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/listener-sessions:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    post:
      operationId: saveListenerSession
      summary: Register, advance or end a listener's session
      description: The source's watermark does not rise above the `drainedThrough` of any of its sessions, of which it can have 256.
      security: [token: [source]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SessionReport"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/dependencies:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    post:
      operationId: saveDependencies
      summary: Replace what each record was read from, such as a FHIR Medication
      security: [token: [source]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DependencyBatch"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/dependencies/lookups:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    post:
      operationId: listOutdatedDependencies
      summary: The dependencies on other versions of the given targets
      security: [token: [source]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DependencyLookup"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DependencyPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/archived-messages:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    get:
      operationId: listArchivedMessages
      summary: Messages that state no fact, oldest first
      security: [token: [admin, auditor, steward, source]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ArchivedMessagePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/quarantine/{quarantineId}/readings:
    parameters:
      - $ref: "#/components/parameters/sourceId"
      - $ref: "#/components/parameters/quarantineId"
    get:
      operationId: listDisputedReadings
      summary: The facts that a dispute keeps effective
      security: [token: [admin, auditor, steward, source]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DisputedReadings"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/quarantine/{quarantineId}/resolution:
    parameters:
      - $ref: "#/components/parameters/sourceId"
      - $ref: "#/components/parameters/quarantineId"
    post:
      operationId: resolveQuarantined
      summary: Close a quarantine item without replaying it
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/QuarantineResolution"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/patients:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    post:
      operationId: registerPatients
      summary: Resolve patient ids, check demographics against the members' and apply corrections
      security: [token: [admin, steward, source]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PatientBatch"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PatientOutcomes"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/identity-events:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    post:
      operationId: applyIdentityEvent
      summary: Apply a source's merge, link, unlink or change of its own patient ids
      description: An unlinked id is first enrolled in an entry of its own. 409 means that a steward must decide.
      security: [token: [admin, steward, source]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/IdentityEvent"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/IdentityEventReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/patients/{patientId}/merged-ids:
    parameters:
      - $ref: "#/components/parameters/sourceId"
      - $ref: "#/components/parameters/patientId"
    get:
      operationId: listMergedIds
      summary: The ids that the source has merged with this one
      security: [token: [admin, steward, source]]
      description: >-
        The three parameters together name a deletion. They leave out the merges that occurred after `occurredAt`, or
        that were saved after that revision of the patient's record.
      parameters:
        - {name: recordId, in: query, schema: {type: string}}
        - {name: revision, in: query, schema: {type: integer}}
        - {name: occurredAt, in: query, schema: {type: string, format: date-time}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PatientIdList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/patients/{patientId}/latest-revision:
    parameters:
      - $ref: "#/components/parameters/sourceId"
      - $ref: "#/components/parameters/patientId"
    get:
      operationId: getLatestRevision
      summary: The stored revision that a late version of a record would replace
      security: [token: [source]]
      description: Covers the record under any patient, and this patient's parts of it, whose ids continue with `#` or `/`.
      parameters:
        - {name: recordId, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LatestRevision"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/patients/{patientId}/sent-rows:
    parameters:
      - $ref: "#/components/parameters/sourceId"
      - $ref: "#/components/parameters/patientId"
    get:
      operationId: listSentRows
      summary: The rows from which a visit, an order or a list item is derived
      security: [token: [admin, auditor, steward]]
      description: This patient's rows of the record's number or list, by recorded time, without old repeats. Empty for any other record.
      parameters:
        - {name: recordId, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SentRows"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/patients/{patientId}/latest-update:
    parameters:
      - $ref: "#/components/parameters/sourceId"
      - $ref: "#/components/parameters/patientId"
    get:
      operationId: getLatestUpdate
      summary: What orders the source's latest update of a patient
      security: [token: [source]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LatestUpdate"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/unlinked-patients:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    get:
      operationId: listUnlinkedPatients
      summary: Patients that have facts but no member; a page may be short
      security: [token: [admin, auditor, steward, source]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/UnlinkedPatientPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/token:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    get:
      operationId: getSourceToken
      summary: The source's current token; 404 while it is revoked
      security: [token: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/duplicates:
    get:
      operationId: listDuplicates
      summary: Members that share a Medicare or Social Security number
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DuplicatePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/candidates:
    get:
      operationId: listCandidates
      summary: Records that may be one person's; patients with a probable member come first, then duplicate members
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/memberFilter"
        - {name: sourceId, in: query, description: Keeps one source's patients., schema: {type: string}}
        - {name: grade, in: query, schema: {enum: [probable, possible]}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CandidatePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/counts:
    get:
      operationId: getMatchCounts
      summary: Each source's unlinked and automatically linked patients
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MatchCounts"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/preview:
    get:
      operationId: previewMatch
      summary: Compare a member with an unlinked patient or another member, and list the alerts that a link or merge would change
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - {name: memberId, in: query, required: true, description: The member that would receive the facts., schema: {$ref: "#/components/schemas/Id"}}
        - {name: sourceId, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: patientId, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: otherMemberId, in: query, description: Instead of a patient., schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MatchPreview"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/links:
    post:
      operationId: linkPatients
      summary: Link patients to members; a refused link does not stop the others
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LinkRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LinkReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/distinctions:
    post:
      operationId: distinguishPatient
      summary: State that a member is not an unlinked patient, who must be a candidate, or not another member
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DistinctionRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/patients/{patientId}/facts:
    parameters:
      - $ref: "#/components/parameters/sourceId"
      - $ref: "#/components/parameters/patientId"
    get:
      operationId: listPatientFacts
      summary: Facts of one source patient, linked to a member or not
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/validAt"
        - $ref: "#/components/parameters/history"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FactPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members:
    post:
      operationId: enrolMembers
      summary: Create or update members; identifiers are added, never removed
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MemberBatch"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listMembers
      summary: Members in id order, or a search by name and birth date
      security: [token: [admin, auditor, steward]]
      parameters:
        - {name: name, in: query, description: "Words of the name, in any order. The last may be incomplete, and with a full birthDate any may.", schema: {type: string}}
        - {name: birthDate, in: query, description: "A date; with a name, also a year or a month.", schema: {type: string}}
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/prefix"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MemberPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: getMember
      summary: A member with its current and future visits
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MemberReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/facts:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: listFacts
      summary: A member's effective revisions, or all of them
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/validAt"
        - $ref: "#/components/parameters/history"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FactPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/recommendations:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: getRecommendations
      summary: Standing recommendations and stale flags, as in a package
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AdviceReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/actions:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: listActions
      summary: Actions with their verdicts, oldest first
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ActionPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/recommendations/{recommendationId}/versions:
    parameters:
      - $ref: "#/components/parameters/memberId"
      - $ref: "#/components/parameters/recommendationId"
    get:
      operationId: listVersions
      summary: Every version of a recommendation, with all evidence and its causes
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/VersionList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/versions:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: listLatestVersions
      summary: The latest version of each rule that has ever fired for the member
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/VersionList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/edits:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: listMemberEdits
      summary: The changes of a member's demographics and identifiers, newest first
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MemberEditPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/packages:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: listPackages
      summary: The packages that devices received
      security: [token: [admin, auditor, steward]]
      parameters:
        - {name: clinicianId, in: query, description: "Keeps one clinician's packages.", schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PackagePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/packages/{packageId}:
    parameters:
      - $ref: "#/components/parameters/memberId"
      - $ref: "#/components/parameters/packageId"
    get:
      operationId: getPackage
      summary: A package as its device received it; signed with the oldest published key if its own is unpublished
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/PackageReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/packages/{packageId}/renewal:
    parameters:
      - $ref: "#/components/parameters/memberId"
      - $ref: "#/components/parameters/packageId"
    get:
      operationId: getRenewal
      summary: The package with the freshness and expiry of its last renewal up to `asOf`
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [asOf]
                properties:
                  asOf: {$ref: "#/components/schemas/SystemTime"}
                  payload: {$ref: "#/components/schemas/PackagePayload", description: "Absent without a renewal. Its systemTime is the renewal's."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/changes:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: getChanges
      summary: What changed after `from`, up to `asOf`
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/visits:
    get:
      operationId: listVisits
      summary: The uncancelled visits of a clinician or a member, by start
      security: [token: [admin, auditor, steward, scheduler]]
      parameters:
        - {name: clinicianId, in: query, description: "Required without memberId.", schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/memberFilter"
        - {name: since, in: query, description: "The earliest start.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: until, in: query, description: "The latest start.", schema: {$ref: "#/components/schemas/Time"}}
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/VisitPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: putVisits
      summary: Schedule, move or cancel visits
      security: [token: [admin, scheduler]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/VisitBatch"}}}
      responses:
        "200":
          description: The write is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/VisitReceipt"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices:
    get:
      operationId: listDevices
      summary: Devices in id order, with their assignments
      security: [token: [admin, auditor, steward]]
      parameters:
        - {name: clinicianId, in: query, description: "A current or earlier clinician.", schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/prefix"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DevicePage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: putDevice
      summary: Register a device, or assign it to another clinician
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DeviceRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/devices/{deviceId}:
    parameters:
      - $ref: "#/components/parameters/deviceId"
    get:
      operationId: readDevice
      summary: A device, its last sync and the members that it may hold
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DeviceContents"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/oidc:
    get:
      operationId: describeProvider
      summary: Where single sign-on starts
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Provider"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/oidc/sessions:
    post:
      operationId: signInWithProvider
      summary: Exchange the identity provider's code or ID token for a token
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProviderSignIn"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ProviderSession"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/oidc/refreshes:
    post:
      operationId: refreshSession
      summary: Replace a user's session token before it expires
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SessionRefresh"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ProviderSession"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/oidc/releases:
    post:
      operationId: releaseAccount
      summary: Give a user name of the identity provider to whoever next signs in with it
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AccountRelease"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/users:
    get:
      operationId: listUsers
      summary: Users in id order
      security: [token: [admin, auditor]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/prefix"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/UserPage"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: putUser
      summary: Register a user; a change of role ends the previous token
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/UserRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Registration"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/credentials/revocations:
    post:
      operationId: revokeCredential
      summary: End a token; registering the id again issues a new one
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevocationRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sign-in-codes:
    post:
      operationId: issueSignInCode
      summary: Issue a code that yields the token of a user or device once, within 15 minutes
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignInSubject"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInCode"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sign-in-codes/redemptions:
    post:
      operationId: redeemSignInCode
      summary: Exchange a sign-in code for its token; a used or expired code gets 401
      security: []
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RedemptionRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Redemption"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/session:
    get:
      operationId: getSession
      summary: The caller's name in the audit trail, and its role
      security: [token: [admin, auditor, steward, scheduler]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/session/revocation:
    post:
      operationId: revokeOwnToken
      summary: End the caller's token
      security: [token: [admin, auditor, steward, scheduler, device]]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: listAudit
      summary: Reads of patient data, writes by users, and sources' changes of members
      security: [token: [admin, auditor]]
      parameters:
        - {name: actor, in: query, description: "Keeps one actor's records, such as those of user:ann.", schema: {type: string}}
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/memberFilter"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/merges:
    post:
      operationId: mergeMembers
      summary: Move every identifier of one member to another
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MergeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/splits:
    post:
      operationId: splitMember
      summary: Move identifiers to a new or existing member, or to one that is merged into this one
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SplitRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/splits/preview:
    post:
      operationId: previewSplit
      summary: The trace that a split would have; post the same body to `next`
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SplitRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SplitPreview"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/lookups:
    post:
      operationId: lookUpIdentifiers
      summary: The member that each identifier is linked to
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LookupRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LinkList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/changes:
    get:
      operationId: listIdentityChanges
      summary: Merges and splits in id order
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/IdentityChangePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity/changes/{changeId}/trace:
    parameters:
      - $ref: "#/components/parameters/changeId"
    get:
      operationId: traceIdentityChange
      summary: Everything that a merge or split affects
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      operationId: listEvents
      summary: Every event in the order of the log; 410 lostSystemTime if a restore has lost the cursor
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - {name: after, in: query, schema: {type: string}, description: "The cursor of an earlier page."}
        - {name: since, in: query, schema: {$ref: "#/components/schemas/Time"}, description: "Where to start without after. Defaults to the oldest event."}
        - $ref: "#/components/parameters/memberFilter"
        - {name: types, in: query, schema: {type: string}, description: "Event types, separated by commas."}
        - {name: sourceId, in: query, schema: {$ref: "#/components/schemas/Id"}, description: "Adds patientIds and task."}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subscriptions:
    get:
      operationId: listSubscriptions
      summary: The receivers of webhooks
      security: [token: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SubscriptionList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subscriptions/{subscriptionId}:
    parameters:
      - {name: subscriptionId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    put:
      operationId: putSubscription
      summary: Create or replace one of at most 32 subscriptions
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SubscriptionRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SubscriptionReply"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSubscription
      summary: End a subscription
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/recommendations:
    get:
      operationId: listRecommendations
      summary: The standing recommendations of all members, oldest first; 100 a page by default
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/memberFilter"
        - {name: severity, in: query, schema: {$ref: "#/components/schemas/Severity"}}
        - {name: disposition, in: query, schema: {enum: [open, accepted, dismissed, deferred]}}
        - {name: delivered, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/WorklistPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reports/decisions:
    get:
      operationId: countDecisions
      summary: Decisions per period and rule, by the time of their sync
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - {name: period, in: query, schema: {enum: [day, week, month], default: day}}
        - {name: from, in: query, schema: {type: string, format: date}, description: "In the first of at most 400 periods. By default there are 12."}
        - {name: to, in: query, schema: {type: string, format: date}, description: "In the last period. Defaults to the date of asOf."}
        - {name: timeZone, in: query, schema: {type: string, default: UTC}}
        - {name: format, in: query, schema: {enum: [json, csv]}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DecisionReport"}}, text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members/{memberId}/export:
    parameters:
      - $ref: "#/components/parameters/memberId"
    get:
      operationId: exportMember
      summary: A member's visits, revisions of facts, recommendation versions and actions
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/MemberExport"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reviews:
    get:
      operationId: listReviews
      summary: Conflicts, undermined actions and unusual access, oldest first; at most 200 a page
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/memberFilter"
        - $ref: "#/components/parameters/reviewStatus"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ReviewPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reviews/count:
    get:
      operationId: countReviews
      summary: The current number of open items
      security: [token: [admin, auditor, steward]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ReviewCount"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reviews/{reviewId}/resolution:
    parameters:
      - $ref: "#/components/parameters/reviewId"
    post:
      operationId: resolveReview
      summary: Resolve a review item; 409 alreadyResolved if it has another resolution
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - name: asOf
          in: query
          description: That of the page that showed the item, by default the time of the cause that reviewId names; 409 reviewChanged if it has gained a cause since.
          schema: {$ref: "#/components/schemas/Time"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NoteRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/terminology:
    get:
      operationId: getTerminology
      summary: The drug table in force
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Terminology"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: importTerminology
      summary: Activate a drug table, and keep the earlier codes that it lacks
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody: {$ref: "#/components/requestBodies/DrugTable"}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: replaceTerminology
      summary: Replace the drug table
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody: {$ref: "#/components/requestBodies/DrugTable"}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/code-map:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    get:
      operationId: getCodeMap
      summary: The meaning of a source's own codes
      security: [token: [admin, auditor, steward, source]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CodeMapReply"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putCodeMap
      summary: Replace a source's code map, which also reclassifies its stored facts
      security: [token: [admin, steward]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CodeMap"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sources/{sourceId}/unclassified-codes:
    parameters:
      - $ref: "#/components/parameters/sourceId"
    get:
      operationId: listUnclassifiedCodes
      summary: Codes that could not be classified on arrival and still cannot, the most frequent first
      security: [token: [admin, auditor, steward, source]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/UnclassifiedCodes"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules:
    get:
      operationId: getRules
      summary: The rule bundle in force
      security: [token: [admin, auditor, steward]]
      parameters:
        - $ref: "#/components/parameters/asOf"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ActiveRules"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/bundled:
    get:
      operationId: getBundledRules
      summary: This release's rule bundle
      security: [token: [admin, auditor, steward]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/BundledRules"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/upgrade:
    post:
      operationId: upgradeRules
      summary: Activate this release's rule bundle
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RuleUpgradeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/validate:
    post:
      operationId: validateRules
      summary: Check that a bundle could be activated
      security: [token: [admin]]
      requestBody: {$ref: "#/components/requestBodies/RuleBundle"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RuleList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/preview:
    post:
      operationId: previewRules
      summary: Recommendations that a bundle would issue, reissue or withdraw; post the same body to `next`
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/asOf"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      requestBody: {$ref: "#/components/requestBodies/RuleBundle"}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RuleChangePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/activate:
    post:
      operationId: activateRules
      summary: Activate a bundle
      security: [token: [admin]]
      parameters:
        - name: replaces
          in: query
          description: >-
            The activatedAt of the bundle that was edited; 409 rulesChanged if another one is active by now.
            Required to remove a rule after another user's change, or to restore one that another user removed.
            After one's own change, required if the bundle also alters another rule.
          schema: {$ref: "#/components/schemas/Time"}
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody: {$ref: "#/components/requestBodies/RuleBundle"}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/restore/confirmation:
    post:
      operationId: confirmRestore
      summary: State that the revocations which a restore lost are repeated, which ends `restoreUnconfirmed`
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/signing-keys:
    post:
      operationId: rotateSigningKeys
      summary: Move to the next signing key, or unpublish earlier ones
      security: [token: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/KeyRotationRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/clock:
    post:
      operationId: advanceClock
      summary: Advance a simulated clock; a resend without the `Idempotency-Key` advances it again
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ClockRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/compact:
    post:
      operationId: compact
      summary: Compact this node's replicas; returns when that is done
      security: [token: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/nodes/{nodeId}:
    parameters:
      - $ref: "#/components/parameters/nodeId"
      - $ref: "#/components/parameters/idempotencyKey"
    put:
      operationId: addNode
      summary: Add a node to the cluster
      security: [token: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NodeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeNode
      summary: Remove a node from the cluster
      security: [token: [admin]]
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/nodes/{nodeId}/drain:
    parameters:
      - $ref: "#/components/parameters/nodeId"
      - $ref: "#/components/parameters/idempotencyKey"
    post:
      operationId: drainNode
      summary: Move a node's replicas to the other nodes
      security: [token: [admin]]
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/growth:
    post:
      operationId: prepareGrowth
      summary: Verify a sole voter's stores, and make its next start need the grown configuration
      description: "`cireda cluster nodes add` repeats this until `prepared` is true."
      security: [token: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Growth"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/vouch:
    post:
      operationId: vouchForDisk
      summary: Declare this node's log current; acknowledged writes are lost if it is not
      security: [token: [admin]]
      parameters:
        - {name: nodeId, in: query, schema: {type: string}, description: Any other node refuses the request.}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Vouched"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/backups/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      operationId: startBackup
      summary: Start an online backup on this node
      security: [token: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getBackup
      summary: The state of a backup on this node
      security: [token: [admin]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      summary: This node's view of the cluster; also served while it is not ready
      description: Without a quorum, only adminToken is accepted, and a user gets 503.
      security: [token: [admin, auditor, steward]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /cds-services:
    get:
      operationId: discoverCdsServices
      summary: CDS Hooks discovery
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsServices"}}}
        default: {$ref: "#/components/responses/Problem"}
  /cds-services/cireda-recommendations:
    post:
      operationId: callPatientView
      summary: CDS Hooks `patient-view`
      description: A device's id must start with `cds-`.
      security: [token: [admin, auditor, device]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CdsRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsCards"}}}
        default: {$ref: "#/components/responses/Problem"}
  /cds-services/cireda-recommendations/feedback:
    post:
      operationId: sendCdsFeedback
      summary: Record CDS Hooks feedback as actions
      description: A device's id must start with `cds-`.
      security: [token: [device]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CdsFeedback"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsFeedbackReply"}}}
        "202":
          description: The feedback is saved; its verdicts were not ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsFeedbackReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /cds/{source}/cds-services:
    parameters:
      - {name: source, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    get:
      operationId: discoverCdsServicesForSource
      summary: CDS Hooks discovery, for a client that uses one source's patient ids
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsServices"}}}
        default: {$ref: "#/components/responses/Problem"}
  /cds/{source}/cds-services/cireda-recommendations:
    parameters:
      - {name: source, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    post:
      operationId: callPatientViewForSource
      summary: CDS Hooks `patient-view`, for a client that uses one source's patient ids
      description: A device's id must start with `cds-`.
      security: [token: [admin, auditor, device]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CdsRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsCards"}}}
        default: {$ref: "#/components/responses/Problem"}
  /cds/{source}/cds-services/cireda-recommendations/feedback:
    parameters:
      - {name: source, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    post:
      operationId: sendCdsFeedbackForSource
      summary: Record CDS Hooks feedback as actions, for a client that uses one source's patient ids
      description: A device's id must start with `cds-`.
      security: [token: [device]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CdsFeedback"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsFeedbackReply"}}}
        "202":
          description: The feedback is saved; its verdicts were not ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/CdsFeedbackReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fingerprint:
    get:
      operationId: getFingerprint
      summary: Identifies the cluster at any URL; only a restore changes it
      security: [token: [admin, source]]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [fingerprint], properties: {fingerprint: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /health:
    get:
      operationId: getHealth
      summary: 200 while the process serves HTTP
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Problem"}
  /ready:
    get:
      operationId: getReadiness
      summary: 200 once the node has caught up, otherwise 503
      security: []
      parameters:
        - name: role
          in: query
          description: "Checks one part only: the node's log may vote, if it is a voter; its gateway saves actions; or all its replicas serve."
          schema: {enum: [voter, gateway, replica]}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Readiness"}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      security: []
      responses:
        "200": {description: OK, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /sync.proto:
    get:
      operationId: getSyncSchema
      summary: The schema of the compact sync representation
      security: []
      responses:
        "200": {description: OK, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This document
      security: []
      responses:
        "200": {description: OK, content: {application/yaml: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    changeId: {name: changeId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    deviceId: {name: deviceId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    memberId: {name: memberId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    name: {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}}
    nodeId: {name: nodeId, in: path, required: true, schema: {$ref: "#/components/schemas/NodeName"}}
    patientId: {name: patientId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    quarantineId: {name: quarantineId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    sourceId: {name: sourceId, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    packageId: {name: packageId, in: path, required: true, schema: {type: string}}
    recommendationId: {name: recommendationId, in: path, required: true, schema: {type: string}}
    reviewId: {name: reviewId, in: path, required: true, schema: {type: string}}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: Unique to a request, and the same in all its attempts. The first that is applied or refused decides the others.
      schema: {type: string}
    prefer:
      name: Prefer
      in: header
      description: >-
        With fail-fast, on a first attempt only, a busy node answers 503 instead of queueing the sync.
        With upload-progress, which every route accepts, it repeats 100 Continue while the body arrives.
      schema: {type: array, items: {enum: [fail-fast, upload-progress]}}
    asOf:
      name: asOf
      in: query
      description: The system time of the answer, which never changes. Defaults to now.
      schema: {$ref: "#/components/schemas/Time"}
    from:
      name: from
      in: query
      required: true
      description: A system time, exclusive.
      schema: {$ref: "#/components/schemas/Time"}
    order: {name: order, in: query, schema: {enum: [oldestFirst, newestFirst], default: oldestFirst}}
    since: {name: since, in: query, description: "The earliest system time of an item.", schema: {$ref: "#/components/schemas/Time"}}
    until: {name: until, in: query, description: "The latest system time of an item.", schema: {$ref: "#/components/schemas/Time"}}
    validAt:
      name: validAt
      in: query
      description: Keeps the facts with validFrom <= validAt < validTo.
      schema: {$ref: "#/components/schemas/Time"}
    history:
      name: history
      in: query
      description: Includes superseded and retracted revisions.
      schema: {type: boolean, default: false}
    limit:
      name: limit
      in: query
      description: A page may be shorter, even empty, and still have a `next`. It ends after 2 MiB of stored data. Traces, changes and versions default to 10000, over all their lists; join each list across the pages.
      schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
    cursor:
      name: cursor
      in: query
      description: Opaque; taken from `next`.
      schema: {type: string}
    prefix:
      name: prefix
      in: query
      description: Keeps the items whose id starts with this.
      schema: {type: string}
    memberFilter:
      name: memberId
      in: query
      description: Keeps one member's items.
      schema: {$ref: "#/components/schemas/Id"}
    reviewStatus:
      name: status
      in: query
      description: Whether resolved items are included.
      schema: {enum: [open, all], default: open}

  requestBodies:
    DrugTable:
      required: true
      description: The file that `cireda terminology import --output` writes.
      content: {application/octet-stream: {}}
    RuleBundle:
      required: true
      content: {application/yaml: {schema: {type: string}}}

  responses:
    Commit:
      description: The write is durable.
      content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
    Problem:
      description: |
        429 and 503 carry `Retry-After`: this attempt applied nothing and never will. After 500, 504
        or no reply a write may have committed; resend it unchanged.
      headers:
        Retry-After: {description: In seconds., schema: {type: integer, minimum: 1}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Id: {type: string, minLength: 1, maxLength: 128, description: At most 128 bytes of UTF-8 without control characters.}
    NodeName: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
    Time: {type: string, format: date-time, description: "In the years 0001 to 9999, with at most nine fractional digits and no leap second."}
    SystemTime: {type: string, format: date-time, pattern: '\.\d{6}Z$'}
    AccessLimit:
      type: object
      required: [maxCount]
      properties:
        maxCount: {type: integer, minimum: 1, maximum: 1000, description: "40 unless set. Each member after a quarter of it, but at least after 10, raises a review."}
    TimeOrDate:
      type: string
      description: RFC 3339, or a partial date (2026, 2026-03, 2026-03-05).
    Watermarks:
      type: object
      description: By source id; null for a source that has stated none.
      additionalProperties: {type: [string, "null"], format: date-time}
    SourceKind: {enum: [lab, pharmacy, clinic, claims, adt, home]}
    Severity: {enum: [info, warning, critical]}
    ActionKind: {enum: [accept, dismiss, defer, observe, retract]}
    DecisionKind: {enum: [accept, dismiss, defer]}
    Cause: {enum: [facts, time, rules, sourceRecovery, enrolment, identity, suspension]}
    Problem:
      type: object
      required: [type, title, status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code: {type: string, description: "Stable; see docs/api.md."}
        detail: {type: string}
        field: {type: string, description: "The field at fault, such as observations[3].validFrom."}
        acknowledgedThrough: {type: integer, description: "With sequenceGap, sequenceReused and a sync's lostSystemTime."}
    Commit:
      type: object
      required: [systemTime]
      properties:
        systemTime: {$ref: "#/components/schemas/SystemTime"}
    VisitReceipt:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      properties:
        clinicianIdsWithoutDevice:
          description: No device was ever registered for these, so no tablet gets their visits yet. Ids are case-sensitive.
          type: array
          items: {type: string}
    BatchReceipt:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      properties:
        quarantined:
          description: The first 100 open items for rows that the cluster itself quarantined, without those that only dispute an effective record.
          type: array
          items:
            type: object
            required: [quarantineId, cause]
            properties:
              quarantineId: {type: string}
              cause: {type: string}
    SignInSubject:
      type: object
      required: [kind, id]
      properties:
        kind: {enum: [user, device]}
        id: {$ref: "#/components/schemas/Id"}
    SignInCode:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [code, link, expiresAt]
      properties:
        code: {type: string}
        link: {type: string, description: "The console's or the tablet app's path, with the code in its fragment."}
        expiresAt: {$ref: "#/components/schemas/SystemTime"}
    RedemptionRequest:
      type: object
      required: [code]
      properties:
        code: {type: string}
    Redemption:
      type: object
      allOf: [{$ref: "#/components/schemas/Registration"}, {$ref: "#/components/schemas/SignInSubject"}]
    Session:
      type: object
      required: [actor, role]
      properties:
        actor: {type: string}
        role: {enum: [admin, auditor, steward, scheduler]}
    Registration:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [token]
      properties:
        token: {type: string}
    Read:
      type: object
      required: [asOf]
      properties:
        asOf: {$ref: "#/components/schemas/SystemTime"}
    Page:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      properties:
        next: {type: string, description: "Path and query of the next page; absent on the last."}
    SourceRequest:
      type: object
      properties:
        kind: {$ref: "#/components/schemas/SourceKind", description: Required for a new source.}
        maxLag: {type: string, format: duration, description: "48 hours for clinics, 46 days for claims, otherwise 24 hours."}
        scope: {enum: [all, linked, pending], description: "Pending counts as linked, and becomes all with the first fact or watermark."}
        timeZone: {type: string, description: "For dates, and for a file's times without an offset. Without it, dates are in UTC and such times are quarantined."}
        mayEnroll: {type: boolean, description: Lets the source's own token enrol its unknown patients.}
        completeExports: {type: boolean, description: "Declares that its Bulk Data exports have no filter that their manifests omit."}
        unterminatedFiles: {type: boolean, description: "Declares that its complete files end without a line break."}
        acknowledgedMllp: {type: boolean, description: "Declares that its MLLP senders resend every message until it is acknowledged."}
    Source:
      type: object
      required: [sourceId, kind, watermark, stale, maxLag, scope, timeZone, quarantinedCount]
      properties:
        sourceId: {$ref: "#/components/schemas/Id"}
        kind: {$ref: "#/components/schemas/SourceKind"}
        watermark: {oneOf: [{$ref: "#/components/schemas/Time"}, {type: "null"}]}
        stale: {type: boolean}
        maxLag: {type: string, format: duration}
        scope: {enum: [all, linked, pending]}
        timeZone: {type: [string, "null"]}
        mayEnroll: {const: true}
        completeExports: {const: true}
        unterminatedFiles: {const: true}
        acknowledgedMllp: {const: true}
        listenerSessions:
          type: array
          items:
            type: object
            required: [sessionId, drainedThrough]
            properties:
              sessionId: {$ref: "#/components/schemas/Id"}
              drainedThrough: {oneOf: [{$ref: "#/components/schemas/Time"}, {type: "null"}]}
              behindSince: {$ref: "#/components/schemas/SystemTime", description: Present while the session holds the watermark.}
        quarantinedCount: {type: integer}
        statedWatermark: {$ref: "#/components/schemas/Time", description: Present while a quarantine item or a listener session holds the watermark below it.}
    SessionReport:
      type: object
      required: [sessionId]
      properties:
        sessionId: {$ref: "#/components/schemas/Id"}
        drainedThrough: {$ref: "#/components/schemas/Time", description: "A stated watermark, after reading which the listener saved all that it had received."}
        ended: {type: boolean}
    SourcePatientId:
      type: object
      required: [patientId]
      properties:
        patientId: {$ref: "#/components/schemas/Id"}
        authority: {type: string, description: "The number's assigning authority. The first to use a number keeps it; another's becomes `NUMBER^AUTHORITY`."}
    PatientStatement:
      type: object
      allOf: [{$ref: "#/components/schemas/SourcePatientId"}]
      properties:
        otherIds: {type: array, maxItems: 8, items: {$ref: "#/components/schemas/SourcePatientId"}}
        purpose:
          enum: [lookup, hint, reference, update]
          description: A lookup saves nothing. A hint, for a quarantined record, can only make an unlinked patient a candidate. A reference, the default, identifies the subject of a record. An update may correct the member.
        name: {type: string}
        birthDate: {type: string}
        sex: {type: string}
        vitalStatus: {enum: [alive, deceased, unknown], description: "Unchanged if absent. Unknown withdraws only this source's own report of a death."}
        deceasedAt: {$ref: "#/components/schemas/TimeOrDate"}
        statedAt: {$ref: "#/components/schemas/TimeOrDate", description: "Orders a patient's statements; by default their arrival does."}
        localTime: {type: boolean, description: "Whether statedAt was read in the source's time zone, so that it keeps its order if that changes."}
        version: {type: integer, minimum: 0, description: "If not 0, rises with each statement, and orders two unless both have statedAt."}
        middleName: {type: string, description: "Further given names that name omits. They only tell relatives apart in matching."}
        multipleBirth: {type: boolean, description: "Whether the patient is a twin or a triplet. Once true, only the member's exact name links automatically."}
        medicareNumber: {type: string}
        socialSecurityNumber: {type: string}
        removeNumbers: {type: array, items: {$ref: "#/components/schemas/NumberType"}, description: "Removes the patient's earlier numbers of these types. One that this statement has stays."}
        aliases:
          type: array
          maxItems: 8
          description: Further or former names and numbers. They can make the patient a candidate, and link nobody.
          items:
            type: object
            properties:
              name: {type: string}
              medicareNumber: {type: string}
              socialSecurityNumber: {type: string}
    PatientBatch:
      type: object
      required: [patients]
      properties:
        patients: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/PatientStatement"}}
        enroll: {type: boolean, description: "Creates a member for each unlinked patient. A source's token needs `mayEnroll`."}
        sourceToken: {type: string, description: "With a user's bearer token: the request applies only while this token of the source is valid too."}
        confirm: {type: boolean, description: Accepts statements that contradict the member. Not for a source's token.}
    PatientOutcomes:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [patients]
      properties:
        patients:
          type: array
          description: One per statement. Send the patient's observations under `patientId`, unless the status is contradicted.
          items:
            type: object
            required: [patientId, status]
            properties:
              patientId: {$ref: "#/components/schemas/Id"}
              status: {enum: [linked, enrolled, unlinked, deathDisputed, contradicted]}
              cause: {type: string, description: Why the record belongs in quarantine.}
    IdentityEvent:
      type: object
      required: [kind, patientId, otherPatientId, occurredAt]
      properties:
        kind: {enum: [merge, rename, link, unlink], description: Merge and rename retire otherPatientId. Unlink undoes only a link.}
        patientId: {$ref: "#/components/schemas/Id"}
        otherPatientId: {$ref: "#/components/schemas/Id"}
        occurredAt: {$ref: "#/components/schemas/Time", description: At most a day ahead.}
        eventId: {type: string, description: "Tells a new event from a repeat of the same kind and occurredAt. If the opposite event came between them, a new id gets 409."}
        localTime: {type: boolean, description: "Whether occurredAt was read in the source's time zone, so that it keeps its order if that changes."}
        enroll: {type: boolean}
        sourceToken: {type: string, description: As in PatientBatch.}
    IdentityEventReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [changed]
      properties:
        changed: {type: boolean}
    LatestRevision:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      properties:
        record:
          description: Absent if no revision is stored.
          type: object
          required: [revision, retracted]
          properties: {revision: {type: integer}, retracted: {type: boolean}}
    SentRows:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [rows]
      properties:
        rows:
          type: array
          items:
            type: object
            allOf: [{$ref: "#/components/schemas/Observation"}]
            required: [sourceId, systemTime, action, recordedAt]
            properties:
              sourceId: {$ref: "#/components/schemas/Id"}
              systemTime: {$ref: "#/components/schemas/Time", description: Shortly before the entry that first saved the row.}
              action: {type: string}
              sender: {type: string}
              recordedAt: {$ref: "#/components/schemas/Time"}
    LatestUpdate:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      properties:
        update:
          description: Whether it had a `statedAt` and a `version`. Absent if the source sent no update.
          type: object
          required: [hasTime, hasVersion]
          properties: {hasTime: {type: boolean}, hasVersion: {type: boolean}}
    PatientIdList:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [patientIds]
      properties:
        patientIds: {type: array, items: {$ref: "#/components/schemas/Id"}}
    UnlinkedPatientPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [patients]
      properties:
        patients:
          type: array
          items:
            type: object
            required: [patientId, factCount]
            properties:
              patientId: {$ref: "#/components/schemas/Id"}
              factCount: {type: integer}
              stated: {$ref: "#/components/schemas/Demographics", description: What the source says about the patient.}
    TokenReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [token]
      properties:
        token: {type: string}
    DuplicatePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [duplicates]
      properties:
        duplicates:
          type: array
          items:
            type: object
            required: [sharedIdentifier, members]
            properties:
              sharedIdentifier: {$ref: "#/components/schemas/NumberType"}
              members: {type: array, items: {$ref: "#/components/schemas/Member"}}
              omittedCount: {type: integer, description: "Present if over 48 patients have the number: how many are not covered by members."}
    SourceReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/Source"}]
    SourceList:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [sources]
      properties:
        sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
    DeviceRequest:
      type: object
      required: [deviceId, clinicianId]
      properties:
        deviceId: {$ref: "#/components/schemas/Id"}
        clinicianId: {$ref: "#/components/schemas/Id"}
        expiresAt: {$ref: "#/components/schemas/Time", description: "From this system time on, the token gets 401."}
    Assignment:
      type: object
      required: [clinicianId, revoked, systemTime]
      properties:
        clinicianId: {$ref: "#/components/schemas/Id"}
        revoked: {type: boolean}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        expiresAt: {$ref: "#/components/schemas/Time", description: "From this system time on, the token gets 401."}
    Device:
      type: object
      allOf: [{$ref: "#/components/schemas/Assignment"}]
      required: [deviceId, assignments]
      properties:
        deviceId: {$ref: "#/components/schemas/Id"}
        assignments: {type: array, items: {$ref: "#/components/schemas/Assignment"}, description: "Oldest first; the last is the current one."}
    DevicePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [devices]
      properties:
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    UserRequest:
      type: object
      required: [userId, role]
      properties:
        userId: {$ref: "#/components/schemas/Id"}
        role: {enum: [auditor, steward, admin, scheduler]}
        expiresAt: {$ref: "#/components/schemas/Time", description: "From this system time on, the token gets 401."}
    UserPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [users]
      properties:
        users:
          type: array
          items:
            type: object
            allOf: [{$ref: "#/components/schemas/UserRequest"}]
            required: [revoked]
            properties:
              revoked: {type: boolean}
    VisitPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}, {$ref: "#/components/schemas/VisitBatch"}]
    DeviceContents:
      type: object
      allOf: [{$ref: "#/components/schemas/Device"}]
      required: [asOf, lastSyncAt, heldMemberIds, decidedMemberIds]
      properties:
        asOf: {$ref: "#/components/schemas/SystemTime"}
        lastSyncAt: {type: [string, "null"], description: "A system time."}
        heldMemberIds: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "The members whose packages its last sync received, or listed as held."}
        decidedMemberIds: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "The members of its actions in the 30 days before that sync, which tablets retain."}
        noticeMemberIds: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "The members of its clinicians' notices that were unread at some time while they synced it. Absent as of a release before 0.6.0."}
    Provider:
      type: object
      properties:
        authorizationUrl: {type: string, description: "Absent without single sign-on. Append redirect_uri, state, nonce and an S256 code_challenge."}
        tabletAuthorizationUrl: {type: string, description: "The same for a tablet, whose scope asks for a lasting refresh token."}
        logoutUrl: {type: string, description: "The provider's page that ends a browser's session there, if it has one."}
    ProviderSignIn:
      description: Has either idToken, or code, redirectUri, codeVerifier and nonce.
      type: object
      required: [kind]
      properties:
        kind: {enum: [user, device], description: "A device needs an auth_time within the last 5 minutes."}
        deviceId: {$ref: "#/components/schemas/Id", description: "The tablet's earlier id. It gets a new one if this is revoked or another clinician's."}
        idToken: {type: string}
        code: {type: string}
        redirectUri: {type: string}
        codeVerifier: {type: string}
        nonce: {type: string}
    SessionRefresh:
      type: object
      required: [token, refreshToken]
      properties:
        token: {type: string}
        refreshToken: {type: string}
    ProviderSession:
      type: object
      required: [id, token]
      properties:
        id: {$ref: "#/components/schemas/Id", description: "Of the user or device."}
        token: {type: string}
        expiresInSeconds: {type: integer, description: "Only for a user."}
        refreshToken: {type: string}
    AccountRelease:
      type: object
      required: [username]
      properties:
        username: {$ref: "#/components/schemas/Id"}
        isSamePerson: {type: boolean, description: "Admits a revoked owner again. For any other, it accepts a new subject or issuer within 7 days, which keeps their tokens and storage keys."}
    RevocationRequest:
      type: object
      required: [kind, id]
      properties:
        kind: {enum: [user, device, source, account], description: "The id of an account is a user name of the identity provider."}
        id: {$ref: "#/components/schemas/Id"}
    KeyRotationRequest:
      type: object
      required: [generation]
      properties:
        generation: {type: integer, description: "The current one or the next."}
        revokeBefore: {type: integer, description: "Keys of earlier generations leave the key set."}
    KeySet:
      type: object
      required: [generation, keys]
      properties:
        generation: {type: integer, description: "Of the key in use."}
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
    Key:
      type: object
      required: [kty, crv, alg, use, kid, x]
      properties:
        kty: {enum: [OKP]}
        crv: {enum: [Ed25519]}
        alg: {enum: [EdDSA]}
        use: {enum: [sig]}
        kid: {type: string}
        x: {type: string}
    ClockRequest:
      type: object
      required: [advance]
      properties:
        advance: {type: string, format: duration}
    AccessRequest:
      type: object
      required: [memberId, reason]
      properties:
        memberId: {$ref: "#/components/schemas/Id"}
        reason: {type: string}
        packageId:
          type: string
          description: >-
            An earlier package of memberId that the clinician received. The access is then to the person whom its visit was for,
            under whichever member id they have after merges and splits. Nothing is recorded if that member is in the caseload.
        visitId: {type: string, description: "Selects one of the visits of packageId."}
    AccessReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      properties:
        memberId: {$ref: "#/components/schemas/Id", description: "With packageId, the member whose package the next sync carries."}
        visits:
          type: array
          items: {$ref: "#/components/schemas/ScheduledVisit"}
          description: Replaces memberId if the package's visits were to different people. Nothing is recorded; repeat the request with a visitId.
    NoticeKey:
      type: object
      required: [deviceId, sequence, systemTime]
      properties:
        deviceId: {$ref: "#/components/schemas/Id"}
        sequence: {type: integer}
        systemTime: {$ref: "#/components/schemas/Time", description: "Of the notice, or of the verdict of a conflict."}
    ReadNotices:
      type: object
      required: [notices]
      properties:
        notices: {type: array, maxItems: 500, items: {$ref: "#/components/schemas/NoticeKey"}}
    SealingKey:
      type: object
      required: [sealingKey]
      properties:
        sealingKey: {type: string, description: "Base64 of an X25519 public key."}
    SealingKeyReply:
      type: object
      allOf: [{$ref: "#/components/schemas/SealingKey"}]
      properties:
        lostIntervals:
          description: The system times that restores have lost, so that a tablet whose grants have ended can count its lost actions.
          type: array
          items:
            type: object
            required: [after, before]
            properties:
              after: {$ref: "#/components/schemas/SystemTime"}
              before: {$ref: "#/components/schemas/SystemTime"}
    StorageKey:
      description: The keys and relayGrant are base64, and outlive tokens, a change of clusterSecret and a restore. After a change of adminToken, relayGrant only checks for a restore.
      type: object
      allOf: [{$ref: "#/components/schemas/SealingKey"}]
      required: [clinicianId, storageKey, authorKey, relayGrant, uploadGrant]
      properties:
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        tokenExpiresAt: {$ref: "#/components/schemas/Time"}
        authorKey: {type: string, description: "Proves that this clinician sealed an action."}
        uploadGrant: {type: string, description: "Uploads this device's sealed actions without a token, until a revocation."}
        clinicianId: {$ref: "#/components/schemas/Id"}
        storageKey: {type: string, description: "The clinician's 256-bit key. Delete it when they leave the tablet."}
        relayGrant: {type: string, description: "Lets a tablet relay this device's sealed actions under any device token."}
    RelayRequest:
      type: object
      required: [originDeviceId, relayGrant, actions]
      properties:
        originDeviceId: {$ref: "#/components/schemas/Id"}
        relayGrant: {type: string, description: "That of originDeviceId."}
        lastVerdictTime: {$ref: "#/components/schemas/Time", description: "As in a sync, whose errors also apply."}
        actions: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/SealedAction"}}
    SealedUpload:
      type: object
      required: [uploadGrant, actions]
      properties:
        uploadGrant: {type: string}
        originDeviceId: {$ref: "#/components/schemas/Id", description: "With relayGrant, relays for that earlier device id, while the grant's own token is valid."}
        relayGrant: {type: string}
        lastVerdictTime: {$ref: "#/components/schemas/Time", description: "As in a sync, whose errors also apply; or the systemTime of the last upload."}
        actions: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/SealedAction"}}
        sealedPackages:
          type: string
          description: A JSON object with a sync's held and cited, sealed as an action is, but with packages instead of action in the info.
        packagesErased: {type: boolean, description: "The grant's device has erased its packages. The worklist then counts none as held, but it confirms no recall."}
    SealedUploadReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [acknowledgedThrough, recalls]
      properties:
        acknowledgedThrough: {type: integer}
        tokenExpiresAt: {$ref: "#/components/schemas/Time", description: "Present if the grant's token is valid and expires."}
        accessEnded: {enum: [expired, reassigned], description: "The grant's token no longer downloads. Erase the packages."}
        recalls:
          description: Of sealedPackages. Apply them before showing a patient.
          type: array
          items:
            type: object
            required: [packageId, reason]
            properties:
              packageId: {type: string}
              reason: {enum: [identityChanged, deviceReassigned, packageLost]}
    SealedAction:
      type: object
      required: [sequence]
      properties:
        sequence: {type: integer}
        clinicianId: {$ref: "#/components/schemas/Id", description: "Without it the HPKE mode is base, and only the device's own token may relay the action."}
        wasConflict: {type: boolean}
        sealed:
          type: string
          description: >-
            Base64 of the encapsulated key and the ciphertext of the action's JSON, without sequence and wasConflict, by HPKE (RFC 9180)
            with X25519, HKDF-SHA256 and ChaCha20-Poly1305. The info is "action:" and the device id, the PSK is authorKey, and its id is "author".
            A relay saves a rejected placeholder if it is absent or cannot be decrypted. A repeat of an earlier action is rejected.
    RelayReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [acknowledgedThrough, results, undecryptable]
      properties:
        undecryptable: {type: array, items: {type: integer}, description: "The sequences whose actions were sealed with other keys. Keep those."}
        acknowledgedThrough: {type: integer}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}, description: "Without facts or summaries. Empty if they were not ready in time; resend the request."}
    ReasonRequest:
      type: object
      required: [reason]
      properties:
        reason: {type: string}
    QuarantineResolution:
      type: object
      required: [reason]
      properties:
        reason: {type: string}
        choice:
          enum: [keep, withdraw]
          description: Only for a dispute. Applies to `readingIds`, and its opposite to the other readings. Without it, all stay effective; it is required if they belong to several patients.
        vitalStatus:
          enum: [alive, deceased]
          description: Required, and only allowed, if the item has `disputesDeath` and its member is recorded as deceased. `alive` removes the death.
        readingIds:
          description: Required to withdraw if there are several readings. An id that is no longer current is refused.
          type: array
          minItems: 1
          maxItems: 10000
          items: {type: string}
    DisputedReadings:
      type: object
      required: [asOf, readings]
      properties:
        asOf: {$ref: "#/components/schemas/SystemTime"}
        readings:
          type: array
          items:
            type: object
            required: [readingId, patientId, facts]
            properties:
              readingId: {type: string}
              patientId: {$ref: "#/components/schemas/Id"}
              facts: {type: array, items: {$ref: "#/components/schemas/Fact"}}
    DistinctionRequest:
      type: object
      description: Has either sourceId and patientId, or otherMemberId.
      required: [memberId, reason]
      properties:
        memberId: {$ref: "#/components/schemas/Id"}
        sourceId: {$ref: "#/components/schemas/Id"}
        patientId: {$ref: "#/components/schemas/Id"}
        otherMemberId: {$ref: "#/components/schemas/Id"}
        reason: {type: string}
    NumberType:
      enum: [medicareNumber, socialSecurityNumber]
    NumberAgreement:
      enum: [same, different, unknown]
    Candidate:
      description: Has either patient or otherMember.
      type: object
      required: [grade, score, policyVersion, agreement, member]
      properties:
        grade: {enum: [probable, possible, unmatched], description: Only a preview is unmatched.}
        score: {type: number, minimum: 0, maximum: 1, description: "A rank, not a probability."}
        policyVersion: {type: integer}
        agreement:
          type: object
          required: [name, birthDate, sex, medicareNumber, socialSecurityNumber]
          properties:
            name: {enum: [same, variant, similar, otherFamilyName, unknown, different]}
            birthDate: {enum: [same, swapped, mistyped, partial, unknown, different]}
            sex: {enum: [same, partial, unknown, different]}
            medicareNumber: {$ref: "#/components/schemas/NumberAgreement"}
            socialSecurityNumber: {$ref: "#/components/schemas/NumberAgreement"}
        member: {$ref: "#/components/schemas/Member"}
        otherMember: {$ref: "#/components/schemas/Member"}
        patient:
          type: object
          allOf: [{$ref: "#/components/schemas/Identifier"}, {$ref: "#/components/schemas/Demographics"}]
          required: [hasFacts]
          properties:
            hasFacts: {type: boolean, description: Only a probable patient who has had a fact flags the member.}
    CandidatePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [candidates]
      properties:
        candidates: {type: array, items: {$ref: "#/components/schemas/Candidate"}}
    MatchPreview:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/Candidate"}]
      required: [factCount, recordsDeath, changes]
      properties:
        factCount: {type: integer, description: The effective facts that the member would gain.}
        statedDistinct: {type: boolean, description: Present if a steward has stated that the two members are different people.}
        recordsDeath: {type: boolean, description: The member would become deceased.}
        changes: {type: array, items: {$ref: "#/components/schemas/RuleChange"}}
    MatchCounts:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [sources]
      properties:
        sources:
          type: array
          items:
            type: object
            required: [sourceId, unlinkedCount, probableCount, possibleCount, automaticLinkCount]
            properties:
              sourceId: {$ref: "#/components/schemas/Id"}
              unlinkedCount: {type: integer}
              probableCount: {type: integer, description: The unlinked patients whose best candidate is probable.}
              possibleCount: {type: integer}
              automaticLinkCount: {type: integer}
    LinkRequest:
      type: object
      required: [links, reason]
      properties:
        links:
          type: array
          maxItems: 1000
          items:
            type: object
            allOf: [{$ref: "#/components/schemas/Identifier"}]
            required: [memberId]
            properties:
              memberId: {$ref: "#/components/schemas/Id", description: A merged member stands for its survivor.}
        confirm: {type: boolean, description: "Links also a patient who contradicts the member, or who was stated to be another person."}
        previewAsOf: {$ref: "#/components/schemas/SystemTime", description: "The asOf of the comparison. 409 previewOutdated, and no link, if a member or a patient has other identifiers or demographics since."}
        reason: {type: string}
    LinkReply:
      type: object
      required: [systemTime, links]
      properties:
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        links:
          description: One per requested link, in order.
          type: array
          items:
            type: object
            required: [status]
            properties:
              status: {enum: [linked, alreadyLinked, refused]}
              cause: {type: string, description: "Why it was refused, or that the source has not sent the linked patient id."}
    NoteRequest:
      description: The review of a finding also requires fileUnder or discard.
      type: object
      required: [note]
      properties:
        note: {type: string}
        fileUnder: {$ref: "#/components/schemas/Id", description: "The member whom the finding, or its retraction, is about."}
        recordId: {type: string, description: "With fileUnder, for a retraction that fits several findings: the one that it withdraws."}
        discard: {type: boolean, description: The action is about no member.}
    Identifier:
      type: object
      required: [sourceId, patientId]
      properties:
        sourceId: {$ref: "#/components/schemas/Id"}
        patientId: {$ref: "#/components/schemas/Id"}
    Demographics:
      type: object
      required: [name, birthDate, sex]
      properties:
        name: {type: string}
        birthDate: {type: string, description: "A date, possibly partial, or empty when unknown."}
        sex: {type: string}
        deceasedAt: {$ref: "#/components/schemas/TimeOrDate"}
    Enrolment:
      description: A new member requires name, birthDate and sex. For an existing one, an omitted or empty field keeps its value.
      type: object
      required: [memberId]
      properties:
        name: {type: string}
        birthDate: {type: string}
        sex: {type: string}
        deceasedAt: {$ref: "#/components/schemas/TimeOrDate"}
        medicareNumber: {type: string, description: "Links the patients that have it. Only its digest is stored."}
        socialSecurityNumber: {type: string, description: "Likewise."}
        removeNumbers: {type: array, items: {$ref: "#/components/schemas/NumberType"}, description: "Removes the member's own number of each type, or without one, those of its patients. It then links nobody until an enrolment states it again."}
        alive: {type: boolean, description: "True removes a recorded death."}
        confirm: {type: boolean, description: "Links an identifier although its waiting facts state demographics that contradict the member, which otherwise gets 409."}
        memberId: {$ref: "#/components/schemas/Id"}
        identifiers: {type: array, items: {$ref: "#/components/schemas/Identifier"}, description: "At most 1,000 in a request."}
    MemberBatch:
      type: object
      required: [members]
      properties:
        members: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Enrolment"}}
    Member:
      type: object
      allOf: [{$ref: "#/components/schemas/Demographics"}]
      required: [memberId, identifiers, identityVersion, mergedInto]
      properties:
        memberId: {$ref: "#/components/schemas/Id"}
        identifiers: {type: array, items: {$ref: "#/components/schemas/Identifier"}}
        identityVersion: {type: integer}
        mergedInto: {type: [string, "null"]}
    MemberReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/Member"}]
      required: [visits]
      properties:
        visits: {type: array, items: {$ref: "#/components/schemas/ScheduledVisit"}}
        possiblePatientCount: {type: integer, minimum: 1, description: "The unlinked patients with facts who are only possible candidates for this member, and so flag no rule. Absent if there are none."}
    MemberPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [members]
      properties:
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
    Visit:
      type: object
      required: [visitId, clinicianId, memberId, start]
      properties:
        visitId: {$ref: "#/components/schemas/Id"}
        clinicianId: {$ref: "#/components/schemas/Id"}
        memberId: {$ref: "#/components/schemas/Id"}
        start: {$ref: "#/components/schemas/Time"}
        cancelled: {type: boolean}
    VisitBatch:
      type: object
      required: [visits]
      properties:
        visits: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Visit"}}
    ScheduledVisit:
      type: object
      required: [visitId, start]
      properties:
        visitId: {type: string}
        clinicianId: {$ref: "#/components/schemas/Id"}
        start: {$ref: "#/components/schemas/Time"}
    Observation:
      description: >-
        An active observation also requires type, system, code and validFrom. Partial dates are read in the source's time zone.
      type: object
      required: [patientId, recordId, revision]
      properties:
        patientId: {$ref: "#/components/schemas/Id"}
        recordId: {type: string, minLength: 1, maxLength: 256}
        revision: {type: integer, minimum: 0}
        status: {enum: [active, retracted, reassigned], description: "Defaults to active. Reassigned withdraws the record from this patient's member only. The ledger also writes it when a later revision names another patient."}
        prefix:
          type: boolean
          description: >-
            With status retracted. Also withdraws this patient's lower revisions of every record whose id starts with recordId,
            whenever they arrive. With an instance, it reaches only the records of that groupPrefix that have its patient and time,
            and disputes others that it may mean. With the role provisional, it only disputes an earlier original or correction.
        groupPrefix:
          type: string
          description: >-
            A proper prefix of recordId. A prefix retraction of exactly this prefix also retracts the record if the two name
            different patients. For a claims source it instead names the claim among all patients, so that a higher revision moves it.
            Not returned by reads.
        namespace:
          description: >-
            The issuer of the number in recordId. The first namespace of an id (or groupPrefix) keeps it; another's record is stored
            as `NAME^ID`. An implied namespace separates only different members' records, and a hint only selects a record that is
            already filed under it. A strict one never affects another namespace's record; if only that record exists, a quarantine item
            opens. Not returned by reads. Ignored for claims sources, like restatementRevision.
          type: object
          required: [name]
          properties: {name: {type: string, maxLength: 256}, match: {enum: [exact, implied, hint, strict]}}
        tie:
          description: >-
            The revisions from `from` to below `to`, which the source cannot order. If the record's highest is another of them,
            this row is stored above it: always (arrival), or once the record has been both active and retracted (newContent). A row
            that repeats a stored one and would retract or restore the record is quarantined. A prefix retraction follows the row before it.
            With transaction, the revision is `from` plus 1 for an original, 2 for an adjustment and 3 for a cancellation, and `delivery` orders them.
            With `prefix`, the row keeps its revision, and is quarantined if it follows a prefix retraction with the same tie.
            A row that waited in quarantine from `quarantinedAt` to `replayedAt` also opens an item if it overrides a tied row of that interval, or ends an earlier one.
          type: object
          required: [to]
          properties: {from: {type: integer}, to: {type: integer}, rule: {enum: [newContent, arrival, transaction]}, prefix: {type: string}, quarantinedAt: {$ref: "#/components/schemas/Time"}, replayedAt: {$ref: "#/components/schemas/Time"}}
        instance:
          description: >-
            Tells apart the records to which one issuer gives the same recordId. The first keeps it; another is stored as `ID~DIGEST`.
            A provisional or original row with another patient, id, label or time (by more than 14 hours, unless recurring) is another
            record. An update changes the patient's record, and a correction may also change its patient. A change that fits several
            records is quarantined. Not returned by reads. Ignored for claims sources, like order and inherits.
          type: object
          properties:
            role: {enum: [provisional, original, update, correction], default: original}
            id: {type: string, description: "A second identifier, unique in the source. An update that gives it another recordId retracts the earlier one."}
            label: {type: string}
            time: {$ref: "#/components/schemas/TimeOrDate"}
            requestId: {type: string, description: "Identifies the request, if several share the record's id. A retraction for another request disputes an earlier result."}
            groupLabel: {type: string, description: "Tells apart the groups that share a groupPrefix. A retraction of that prefix spares another label, and disputes a record if only one of them has a label."}
            groupTime: {$ref: "#/components/schemas/TimeOrDate", description: "The time that a retraction of groupPrefix states, if it is not `time`."}
            recurring: {type: boolean}
            baseId: {type: string, description: "A prefix of recordId that is followed only by the row's position in its message."}
            count: {type: integer, minimum: 1, description: How many rows of the message have this baseId and time.}
        order:
          description: >-
            Orders this row and the record's latest version where their revisions do not. The later one is stored above the other; new
            content that cannot be ordered is quarantined. Not returned by reads.
          type: object
          properties:
            counter: {type: integer, description: "Rises with each version, and decides unless both are dated."}
            dated: {type: boolean}
            from: {type: integer, description: "For revisions from this to below `to`, currentAt or sentAt decides."}
            to: {type: integer}
            currentAt: {$ref: "#/components/schemas/TimeOrDate", description: When this was the source's latest version.}
            sentAt: {$ref: "#/components/schemas/TimeOrDate", description: When it was sent or resent.}
        clock:
          description: >-
            The time from which the row's revisions were computed, at four per second. After a change of the source's time zone, they
            are converted to the zone in which their record was first stored. Not returned by reads.
          type: object
          required: [second]
          properties:
            second: {type: integer, minimum: 0, description: Since the epoch.}
            zone: {enum: [source, message, own], default: source, description: What gave the time its UTC offset.}
            prefix: {type: string, description: "Of the record ids whose revisions are compared with the row's, if not groupPrefix."}
            localRecordTime: {$ref: "#/components/schemas/TimeOrDate", description: "The time in the instance, or else in recordId, if it is in the source's zone."}
            localSentAt: {type: boolean, description: Whether the order's sentAt is in the source's zone.}
            precisionSeconds: {type: integer, minimum: 1, maximum: 3600, default: 1, description: "How many seconds an event's time covers. Only a delivery orders it against later times among them."}
        event:
          description: >-
            What happened to a visit, an order or a list at the time of `clock`, which it requires. The ledger keeps such rows, derives
            their records in the order of their times, and stores each difference as a later revision. Not returned by reads.
          type: object
          required: [kind, action]
          properties:
            kind:
              description: >-
                A measurement is an undated value that messages repeat, and `instance.label` identifies the value. It is a new record if its action is start,
                or if another value was reported since it last was. One with role correction disputes the earlier values.
              enum: [visit, order, list, measurement]
            action:
              description: >-
                End stops an order at validTo, and has status retracted if it states no content. Cancel and clear (a whole list, except items with one of the row's qualifiers) require status
                retracted. Reopen removes a visit's end, or approves refills of an order, which then outlast an end that it or a later row repeats. Snapshot and mention repeat a list item; one that a later snapshot omits is disputed.
                A mention of an order changes it, but does not undo its end. A mention of a visit changes only one that exists. A change with role correction that makes an ended visit inpatient, without validTo, is disputed.
                Plan and dispute require status retracted. After a plan, an update with its validFrom and without validTo changes only a visit that exists. Dispute disputes a list's items until they are stated again.
              enum: [start, change, end, reopen, cancel, snapshot, mention, clear, plan, dispute]
            listId: {type: string, description: "The prefix of the record ids of a list's items, as `TYPE/PATIENT/…`."}
            sender: {type: string, description: "The sending facility. Its withdrawal of another's list item is disputed."}
            inheritsQualifiers: {type: boolean, description: Whether a visit keeps the qualifiers of its earlier end.}
            hasBegun: {type: boolean, description: "Whether the row shows that its visit has begun, as a transfer does. It then opens a planned visit."}
            transactionTime: {type: string, description: "Of an order, as it was written. An end that repeats an earlier row's takes effect at the time of `clock`."}
            supplyDays: {type: integer, minimum: 0, maximum: 36500, description: "For an end, the days from its time to validTo. Otherwise how long the order's fills last. A completed order lasts that long from its start, and at least one fill from its completion."}
        relation:
          description: >-
            What the row says about the other records under `prefix`, which starts its recordId. A change whose own recordId has no earlier
            version disputes them, also the siblings that arrive later. A line, whose id is `PREFIX` + `LINE/SLOT` or `SLOT`, is part of a
            version that replaces the lines of an earlier one. A version is the first of the adjacent rows of a whole claim. Not returned by reads.
          type: object
          required: [role, prefix]
          properties:
            role: {enum: [sibling, change, line, version]}
            prefix: {type: string, maxLength: 256}
            codes: {type: array, maxItems: 64, items: {type: string}, description: "A change means only a record with one of them and its instance's time."}
            aliases: {type: array, maxItems: 64, items: {type: string}, description: "A claim's other names, as `SYSTEM|VALUE` or `TYPE/ID/`."}
            replaces: {type: array, maxItems: 64, items: {type: string}, description: "Its prior claims. Those named by an alias are retracted; one named by its prefix needs a prefix retraction too."}
            keeps: {type: array, items: {type: string}, description: "The prefixes of prior claims that a rejected claim names. One that release 0.4.0 retracted with replacementRevision is restored and disputed."}
            replacementRevision: {type: integer, minimum: 1, description: "Required with replaces, whose lower revisions it retracts."}
            time: {$ref: "#/components/schemas/TimeOrDate", description: "When its services start. If no claim has the alias that it replaces, those of this time may be disputed."}
        delivery:
          description: The position of the row's message in one file or connection, which orders events and transactions with equal times. Not returned by reads.
          type: object
          required: [id, offset]
          properties:
            id: {type: string, maxLength: 256}
            offset: {type: integer, minimum: 0}
            resend: {type: boolean, description: "Whether an earlier request had this row of this file. The row is dropped unless its record has new content in the file."}
            writtenAt: {$ref: "#/components/schemas/Time", description: "When the file was last written. If that precedes the record's last revision, and release 0.3.0 or 0.4.0 stored all of its rows, it is a resend."}
        sentPatientId: {type: string, description: "The patient number in the source's message, if it is not patientId."}
        inherits:
          description: >-
            What a change takes from the version before it. With start, that version's validFrom if it is earlier. With content, which
            requires status retracted and validTo, everything: the record ends then instead of being withdrawn. Not returned by reads.
          enum: [start, content]
        earlierReading:
          description: >-
            Marks a row that an earlier release may have read differently. It replaces the variant of its revision with the same code and
            value that was stored before the upgrade. The properties are what an earlier release derived, where they differ:
            `row`, the whole observation, in 0.5.0, `validFrom` up to 0.4.0, and the others in 0.1.0. Not returned by reads.
          type: object
          properties: {recordId: {type: string}, revision: {type: integer}, validFrom: {type: string}, row: {type: object}}
        patient:
          description: >-
            The person whom the sender means. If this contradicts the patient's member, the row becomes a quarantine item of format
            `observation`, and the rest of the batch is saved. Not returned by reads.
          type: object
          properties: {name: {type: string}, birthDate: {type: string}, sex: {type: string}}
        formerReading:
          description: >-
            The observation that release 0.1.0 read from the same record. If that was stored before the upgrade, this row replaces it
            instead of contradicting it. Not returned by reads.
          type: object
        restatementRevision:
          type: integer
          description: For a list that is sent repeatedly. The observation is also stored under this revision if the record ends in a retraction below it.
        reissueRevision:
          type: integer
          minimum: 1
          description: >-
            With status active, and not below revision. For a source that cannot tell a new report from a resend: the observation
            is also stored under this revision if the record has a retraction below it, an active revision below that retraction,
            and no copy of this report (patientId, validFrom, value and comparator) below that retraction. If only the active
            revision is missing, or the report is repeated while the record is withdrawn, it is effective and an item disputes it.
            Ignored for claims sources.
        type: {$ref: "#/components/schemas/FactType"}
        system: {type: string, minLength: 1, maxLength: 256}
        code: {type: string, minLength: 1, maxLength: 256}
        display: {type: string}
        otherCodings:
          description: Further codings of the same concept. Rules read them all.
          type: array
          maxItems: 32
          items:
            type: object
            required: [system, code]
            properties: {system: {type: string}, code: {type: string}, display: {type: string}}
        value: {type: [number, string]}
        unit: {type: string}
        comparator: {enum: ["<", "<=", "=", ">=", ">"]}
        negated: {type: boolean}
        daysSupply: {type: integer, minimum: 0, maximum: 36500}
        directions: {type: string, description: How a medication is taken.}
        prescriber: {type: string}
        details: {type: string, description: "What else a reader must know, such as an allergy's reaction, or a result's flag, range and comments. No rule reads it."}
        qualifiers: {type: array, maxItems: 32, items: {type: string}}
        securityLabels:
          description: >-
            The codes by which the source marks the record as confidential, such as `R` or `42CFRPart2`. Reads return them sorted, with the fact.
            A revision that is sent again with further labels gains them.
          type: array
          maxItems: 32
          items: {type: string}
        validFrom: {$ref: "#/components/schemas/TimeOrDate"}
        validTo: {$ref: "#/components/schemas/TimeOrDate"}
    FactType: {enum: [lab, vital, medicationOrder, medicationDispense, medicationStatement, condition, allergy, encounter, procedure, claim]}
    ObservationBatch:
      type: object
      required: [observations]
      properties:
        observations: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Observation"}}
        watermark: {$ref: "#/components/schemas/Time", description: "The source is complete through this time."}
        quarantine: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/QuarantineItem"}}
        resolve: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Id"}}
        archive: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/ArchivedMessage"}}
    ArchivedMessage:
      description: A message that states no fact. It is stored once per messageId, and no rule reads it.
      type: object
      required: [messageId, content]
      properties:
        messageId: {$ref: "#/components/schemas/Id"}
        content: {type: string, minLength: 1, description: At most 1 MiB.}
        patientIds:
          description: The patients that it concerns. A read of the message appears in the audit trails of their members.
          type: array
          maxItems: 10000
          writeOnly: true
          items: {$ref: "#/components/schemas/Id"}
        systemTime: {type: string, format: date-time, readOnly: true}
    Dependency:
      type: object
      description: The source chooses the ids. With only a recordId, it removes that record's dependency.
      required: [recordId]
      properties:
        recordId: {$ref: "#/components/schemas/Id"}
        targetId: {$ref: "#/components/schemas/Id"}
        targetVersion: {$ref: "#/components/schemas/Id"}
        content: {type: string, description: At most 64 KiB. The ledger does not read it.}
    DependencyBatch:
      type: object
      required: [dependencies]
      properties:
        dependencies: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Dependency"}}
    DependencyLookup:
      type: object
      required: [targets]
      properties:
        targets:
          type: array
          maxItems: 1000
          items:
            type: object
            required: [targetId, targetVersion]
            properties: {targetId: {$ref: "#/components/schemas/Id"}, targetVersion: {$ref: "#/components/schemas/Id"}}
        cursor: {type: string, description: That of the previous page.}
    DependencyPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/DependencyBatch"}]
      properties:
        cursor: {type: string, description: Present if there is a further page.}
    ArchivedMessagePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [messages]
      properties:
        messages: {type: array, items: {$ref: "#/components/schemas/ArchivedMessage"}}
    Fact:
      type: object
      allOf: [{$ref: "#/components/schemas/Observation"}]
      required: [sourceId, systemTime]
      properties:
        sourceId: {$ref: "#/components/schemas/Id"}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        codeName: {type: string, description: "For a fact without a display: its ingredients or value set."}
        author: {type: string, description: "Who recorded or retracted a finding, whose sourceId is cireda:visit."}
        contradicted: {type: boolean, description: "The source sent this revision with other content too."}
        derivation:
          description: >-
            Present if the source did not send the fact in this form. It names the causing row, or for `resolution` the
            steward and the quarantine item.
          type: object
          required: [kind]
          properties:
            kind: {enum: [merge, patientCorrection, unknownOrder, resolution, split, restoration]}
            patientId: {type: string}
            recordId: {type: string}
            revision: {type: integer, format: int64}
            actor: {type: string}
            quarantineId: {type: string}
    FactPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [facts]
      properties:
        facts: {type: array, items: {$ref: "#/components/schemas/Fact"}}
    QuarantineItem:
      type: object
      required: [quarantineId, cause]
      properties:
        quarantineId: {$ref: "#/components/schemas/Id"}
        file: {type: string}
        line: {type: integer}
        cause: {type: string}
        format: {type: string}
        content: {type: string}
        patientIds:
          type: array
          maxItems: 10000
          items: {$ref: "#/components/schemas/Id"}
          description: >-
            The patients that the row names, whose dependent rules show `cannotAssess`; at most 80,000 in a batch. An item without one
            holds the source's watermark.
        disputedRecordIds: {type: array, items: {type: string}, description: "Saved records of its patients that may be wrong. A request can name up to 256, of one patient."}
        disputesDeath: {type: boolean, readOnly: true, description: "Until the item is resolved, its patient's member is evaluated as living."}
        latent: {type: boolean, description: "The item opens only once its one patient id is linked. Past 2 KiB of items per unlinked id, content is archived instead. Not returned by reads."}
        holdsWatermark: {type: boolean, description: "The row may concern further patients, so it holds the watermark despite `patientIds`."}
        corrects:
          description: Records that the row may correct; at most 40,000 in a batch. Their patients are added to `patientIds`, if the item has any and a `content`. More than 16 set `holdsWatermark`. Not returned by reads.
          type: array
          maxItems: 10000
          items: {type: object, required: [recordId], properties: {recordId: {type: string}, namespace: {type: string}}}
        namespace: {type: string, description: "The issuer of the content's record ids, such as its FHIR server."}
        types: {type: array, maxItems: 10, items: {$ref: "#/components/schemas/FactType"}, description: "What the row may state. Default: by the source's kind."}
        systemTime: {type: string, format: date-time, readOnly: true}
    QuarantinePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/QuarantineItem"}}
    SyncRequest:
      type: object
      properties:
        actions: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Action"}}
        held:
          type: array
          maxItems: 10000
          items: {$ref: "#/components/schemas/HeldPackage"}
          description: A sync without packages recalls as packageLost those that a restore lost. They stay valid, unless they reflect a merge or split, which may be lost too.
        cited:
          type: array
          maxItems: 10000
          items: {$ref: "#/components/schemas/HeldPackage"}
          description: Earlier packages of the clinician of which the device keeps facts or summaries. They are recalled like held ones, and as packageLost if a restore lost them, and so perhaps a merge that they reflect.
        clinicianNotices:
          type: boolean
          description: >-
            Asks for the unread notices of the clinician's actions on every device, conflicts included. The packages
            that the reply's notices and conflicts name then count as cited.
        authorId:
          $ref: "#/components/schemas/Id"
          description: The clinician who recorded all of `actions`. Those whose package a restore lost get this author if the token is theirs, and otherwise none.
        packages: {enum: [all, none]}
        chart: {type: boolean, description: Asks for a chart in each package.}
        noticesAfter:
          $ref: "#/components/schemas/Time"
          description: >-
            The systemTime of the last 200 reply that the device stored. Defaults to that of the newest held package;
            with neither, the reply has no notices.
        lastVerdictTime:
          $ref: "#/components/schemas/Time"
          description: >-
            The systemTime of the last verdict that the device retains. If a restore lost it, the answer is 410 lostSystemTime,
            whose acknowledgedThrough is the device's cursor in the backup. Without it, a loss that the cursor may hide opens a review.
    HeldPackage:
      type: object
      required: [memberId, packageId]
      properties:
        memberId: {$ref: "#/components/schemas/Id"}
        packageId: {type: string}
    Action:
      description: >-
        An action is rejected as invalid if a field is malformed, or if one other than overrideReason, note and deferUntil is missing.
        The kinds observe and retract have an observation instead of a recommendation.
        Unknown fields are saved, and named in the verdict's detail.
      type: object
      required: [sequence]
      properties:
        sequence: {type: integer, minimum: 1}
        memberId: {$ref: "#/components/schemas/Id"}
        packageId: {type: string}
        recommendationId: {type: string}
        recommendationVersion: {type: integer}
        kind: {$ref: "#/components/schemas/ActionKind"}
        occurredAt: {$ref: "#/components/schemas/Time"}
        overrideReason: {type: string}
        note: {type: string}
        deferUntil: {$ref: "#/components/schemas/Time"}
        observation: {$ref: "#/components/schemas/VisitObservation"}
        wasConflict: {type: boolean, description: "In a resend after a restore: the lost verdict was a conflict, so the action is not applied. It is not saved or compared."}
    VisitObservation:
      description: >-
        A clinician's finding, with the fields of an observation that state content. Dates are in UTC. validFrom defaults to occurredAt, and is
        stored as no later than the sync. A retraction names its clinician's finding by recordId, type, system and code. Without recordId, it repeats
        the value and must match every other field that it states.
      type: object
      required: [type, system, code]
      properties:
        recordId: {type: string, description: "Only in a retraction: DEVICEID/SEQUENCE of the action that recorded the finding."}
        type: {enum: [vital, allergy, medicationStatement]}
        system: {type: string}
        code: {type: string}
        display: {type: string}
        value: {type: [number, string]}
        unit: {type: string}
        negated: {type: boolean, description: "Not taking the drug, or not allergic."}
        qualifiers: {type: array, items: {type: string}}
        directions: {type: string}
        validFrom: {$ref: "#/components/schemas/TimeOrDate"}
        validTo: {$ref: "#/components/schemas/TimeOrDate"}
        otherCodings: {type: array, items: {type: object, required: [system, code], properties: {system: {type: string}, code: {type: string}, display: {type: string}}}}
        securityLabels: {type: array, maxItems: 32, items: {type: string}, description: "Repeat those of the chart's items that the finding is about."}
        author: {type: string, description: Only in the review of a split.}
    Verdict:
      type: object
      required: [outcome, systemTime]
      properties:
        outcome: {enum: [applied, conflict, rejected]}
        reason: {enum: [identityChanged, withdrawn, superseded, alreadyDecided, conflictBeforeRestore, memberSuspended, observationInDoubt, unknownPackage, unknownRecommendation, unknownObservation, invalid]}
        detail: {type: string, description: "Why an action is invalid, or which of its fields are unknown."}
        replacement: {$ref: "#/components/schemas/Replacement"}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
    Replacement:
      type: object
      properties:
        identityVersion: {type: integer}
        withdrawnAt: {$ref: "#/components/schemas/SystemTime"}
        withdrawalCauses: {type: array, items: {$ref: "#/components/schemas/Cause"}}
        version: {type: integer}
        severity: {$ref: "#/components/schemas/Severity"}
        summary: {type: string}
        causes: {type: array, items: {$ref: "#/components/schemas/Cause"}}
        decision: {$ref: "#/components/schemas/Decision"}
    Decision:
      type: object
      required: [kind, deviceId, systemTime, version]
      properties:
        occurredAt: {$ref: "#/components/schemas/Time", description: "By the device's clock. Absent in a decision that release 0.1.0 saved."}
        kind: {$ref: "#/components/schemas/DecisionKind"}
        deviceId: {$ref: "#/components/schemas/Id"}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        version: {type: integer}
        deferUntil: {$ref: "#/components/schemas/Time"}
    Result:
      type: object
      allOf: [{$ref: "#/components/schemas/Verdict"}, {$ref: "#/components/schemas/FactChanges"}]
      required: [sequence]
      properties:
        sequence: {type: integer}
    FactChanges:
      description: How the evidence of the decided version differs from what the ledger knew later.
      type: object
      properties:
        changes: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/FactChange"}}
        changesOmitted: {type: integer, description: "The changes after the 20th, or all once a sync's reply has listed 2 MiB of facts."}
        changesUnknown: {type: boolean, description: "The sync had read 128 MiB of charts, so `changes` is empty. The review lists them."}
    FactChange:
      type: object
      required: [change]
      properties:
        change: {enum: [corrected, newerResult, removed, added], description: "Removed means retracted, another patient's, or no longer cited."}
        before: {$ref: "#/components/schemas/Fact"}
        after: {$ref: "#/components/schemas/Fact"}
    Notice:
      description: An applied action that was undermined at systemTime or, with clinicianNotices, one that was not applied. A later reply may repeat it until it is marked as read.
      type: object
      allOf: [{$ref: "#/components/schemas/Finding"}, {$ref: "#/components/schemas/FactChanges"}]
      required: [deviceId, sequence, memberId, memberName, packageId, recommendationId, recommendationVersion, kind, cause, systemTime]
      properties:
        deviceId: {$ref: "#/components/schemas/Id"}
        packageId: {type: string}
        reason: {enum: [identityChanged, withdrawn, superseded, alreadyDecided, conflictBeforeRestore, memberSuspended, observationInDoubt, unknownPackage], description: "Why the action was not applied."}
        sequence: {type: integer, description: "Of the device's last action on the version."}
        memberId: {$ref: "#/components/schemas/Id"}
        memberName: {type: string}
        recommendationId: {type: string}
        recommendationVersion: {type: integer}
        kind: {$ref: "#/components/schemas/ActionKind"}
        cause: {enum: [split, retraction, conflict]}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
    DecidedAction:
      type: object
      allOf: [{$ref: "#/components/schemas/Action"}, {$ref: "#/components/schemas/Verdict"}]
      required: [deviceId]
      properties:
        deviceId: {$ref: "#/components/schemas/Id"}
        clinicianId: {$ref: "#/components/schemas/Id", description: "The device's clinician when the cited package was issued."}
        extraFields: {type: object, additionalProperties: {type: string}, description: "Unknown fields. A value that is not a string is JSON text."}
    ActionPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [actions]
      properties:
        actions: {type: array, items: {$ref: "#/components/schemas/DecidedAction"}}
    SyncReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [acknowledgedThrough, results, packages, recalls, notices]
      properties:
        clinicianId: {$ref: "#/components/schemas/Id", description: "The device's current clinician. Absent in a 202 without `unavailableCount`."}
        acknowledgedThrough: {type: integer}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        packages: {type: array, items: {$ref: "#/components/schemas/SignedPackage"}}
        recalls: {type: array, items: {$ref: "#/components/schemas/Recall"}}
        notices: {type: array, maxItems: 500, items: {$ref: "#/components/schemas/Notice"}}
        tokenExpiresAt: {$ref: "#/components/schemas/Time", description: "Present beside `clinicianId` if the token expires. Show no patient from then on, until a later reply moves it."}
        tokenReplaced: {type: boolean, description: "Present if a reassignment has replaced the token. The reply then omits packages, notices and explanations."}
        unavailableCount: {type: integer, description: "Present in a 202 if a partition has halted. The reply has every recall and the packages of all other members, and lacks this many packages. Keep the other held packages, and `noticesAfter`."}
        visitsOmittedFrom:
          $ref: "#/components/schemas/Time"
          description: Present if the caseload exceeds 2,000 visits or 12 MiB of stored recommendations. The packages lack some or all of the visits that start at this time or later.
    Recall:
      type: object
      allOf: [{$ref: "#/components/schemas/HeldPackage"}]
      required: [reason]
      properties:
        reason: {enum: [identityChanged, deviceReassigned, packageLost]}
    SignedPackage:
      description: A flattened JWS with an unencoded payload (RFC 7797).
      type: object
      required: [protected, payload, signature]
      properties:
        protected: {type: string}
        payload: {$ref: "#/components/schemas/PayloadText"}
        signature: {type: string}
    PayloadText:
      type: string
      contentMediaType: application/json
      contentSchema: {$ref: "#/components/schemas/PackagePayload"}
    PackagePayload:
      type: object
      allOf: [{$ref: "#/components/schemas/Advice"}]
      required: [packageId, deviceId, systemTime, expiresAt, member, visits]
      properties:
        packageId: {type: string}
        deviceId: {$ref: "#/components/schemas/Id"}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        clinicianId: {$ref: "#/components/schemas/Id", description: "Absent in a package that release 0.1.0 issued."}
        expiresAt: {$ref: "#/components/schemas/SystemTime"}
        member: {$ref: "#/components/schemas/Demographics"}
        visits: {type: array, items: {$ref: "#/components/schemas/ScheduledVisit"}}
        chart: {$ref: "#/components/schemas/Chart"}
    Chart:
      description: The member's current facts as of the package.
      type: object
      required: [medications, allergies, conditions, results, vitals]
      properties:
        medications: {$ref: "#/components/schemas/ChartSection"}
        allergies: {$ref: "#/components/schemas/ChartSection"}
        conditions: {$ref: "#/components/schemas/ChartSection"}
        results: {$ref: "#/components/schemas/ChartSection"}
        vitals: {$ref: "#/components/schemas/ChartSection"}
    ChartSection:
      description: An item's absence means nothing if the section is stale or incomplete, or has an omittedCount.
      type: object
      allOf: [{$ref: "#/components/schemas/Staleness"}]
      required: [items, omittedCount, incomplete]
      properties:
        items: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/ChartItem"}}
        omittedCount: {type: integer}
        incomplete: {type: boolean, description: "A quarantined record, or one of an unlinked patient, may belong here."}
    ChartItem:
      type: object
      allOf: [{$ref: "#/components/schemas/Fact"}]
      required: [group]
      properties:
        group: {type: integer, description: "Shared within a section by the facts about one drug, allergy, condition or test. They are adjacent, newest first."}
        disputed: {type: boolean, description: "The record is contradicted, or an open item or review disputes it."}
    PackageReply:
      type: object
      description: As of a time before a direct upgrade from 0.1.0, it has only the payload.
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/SignedPackage"}]
    IssuedPackage:
      type: object
      required: [packageId, systemTime, deviceId, clinicianId]
      properties:
        memberId: {$ref: "#/components/schemas/Id", description: "Present if the package was issued for a member that is merged into this one."}
        packageId: {type: string}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        deviceId: {$ref: "#/components/schemas/Id"}
        clinicianId: {$ref: "#/components/schemas/Id"}
    PackagePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [packages]
      properties:
        packages: {type: array, items: {$ref: "#/components/schemas/IssuedPackage"}}
    Staleness:
      type: object
      required: [stale, staleAt, staleReasons]
      properties:
        stale: {type: boolean}
        staleAt: {$ref: "#/components/schemas/Time", description: "When the first needed source falls behind."}
        staleReasons: {type: array, items: {$ref: "#/components/schemas/StaleReason"}}
    StaleReason:
      type: object
      required: [reason]
      properties:
        reason: {enum: [sourceBehind, pendingRecompute]}
        sourceId: {$ref: "#/components/schemas/Id", description: "Absent when no source of the kind covers the member."}
        kind: {$ref: "#/components/schemas/SourceKind"}
    Advice:
      type: object
      allOf: [{$ref: "#/components/schemas/Staleness"}]
      required: [memberId, identityVersion, currentWatermarks, cannotAssess, recommendations]
      properties:
        memberId: {$ref: "#/components/schemas/Id"}
        identityVersion: {type: integer}
        currentWatermarks: {$ref: "#/components/schemas/Watermarks"}
        mergedInto: {$ref: "#/components/schemas/Id", description: "If present, the lists are empty, and that member has the recommendations."}
        reassessAt: {$ref: "#/components/schemas/Time", description: "When an outcome can next change by time alone."}
        cannotAssess: {type: array, items: {$ref: "#/components/schemas/CannotAssess"}}
        recommendations: {type: array, items: {$ref: "#/components/schemas/Recommendation"}}
    AdviceReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/Advice"}]
    CannotAssess:
      type: object
      required: [ruleId, sources, missingKinds, indeterminate]
      properties:
        ruleId: {type: string}
        sources: {type: array, items: {$ref: "#/components/schemas/Id"}}
        missingKinds: {type: array, items: {$ref: "#/components/schemas/SourceKind"}}
        indeterminate: {type: boolean, description: "The chart has something that the rule cannot read. The rule may also have a recommendation."}
        title: {type: string}
        recordCount: {type: integer}
        records:
          description: The newest of the records that could change the rule's conclusion.
          type: array
          maxItems: 3
          items:
            type: object
            allOf: [{$ref: "#/components/schemas/Fact"}]
            required: [reason]
            properties:
              reason:
                enum: [unclassifiedCode, noUsableResult, quarantined, unconfirmedOrder, unlinkedPatient]
                description: With unlinkedPatient, sourceId and patientId name an unlinked patient who is probably this member.
              quarantineId: {$ref: "#/components/schemas/Id"}
    Finding:
      type: object
      required: [severity, summary]
      properties:
        severity: {$ref: "#/components/schemas/Severity"}
        summary: {type: string}
    Conclusion:
      type: object
      allOf: [{$ref: "#/components/schemas/Finding"}]
      required: [recommendationId, version, ruleId, ruleVersion]
      properties:
        recommendationId: {type: string}
        version: {type: integer}
        ruleId: {type: string}
        ruleVersion: {type: integer}
    Evidence:
      type: object
      required: [supporting, contradicting, watermarks]
      properties:
        supporting: {type: array, items: {$ref: "#/components/schemas/Fact"}}
        supportingOmitted: {type: integer}
        contradicting: {type: array, items: {$ref: "#/components/schemas/Fact"}}
        contradictingOmitted: {type: integer}
        watermarks: {$ref: "#/components/schemas/Watermarks"}
        watermarksOmitted: {type: integer, description: "Only in an incremental sync, which lists the 8 oldest."}
    Recommendation:
      type: object
      allOf: [{$ref: "#/components/schemas/Conclusion"}, {$ref: "#/components/schemas/Evidence"}, {$ref: "#/components/schemas/Staleness"}]
      required: [disposition]
      properties:
        disposition: {enum: [open, accepted, dismissed, deferred]}
        decision: {$ref: "#/components/schemas/Decision"}
        previousDecision: {$ref: "#/components/schemas/Decision"}
    VersionReference:
      type: object
      allOf: [{$ref: "#/components/schemas/Conclusion"}]
      required: [memberId, systemTime]
      properties:
        memberId: {$ref: "#/components/schemas/Id"}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
    Version:
      type: object
      allOf: [{$ref: "#/components/schemas/VersionReference"}, {$ref: "#/components/schemas/Evidence"}]
      required: [identityVersion, causes, withdrawnAt]
      properties:
        identityVersion: {type: integer}
        causes: {type: array, items: {$ref: "#/components/schemas/Cause"}}
        withdrawnAt: {oneOf: [{$ref: "#/components/schemas/SystemTime"}, {type: "null"}]}
        withdrawalCauses: {type: array, items: {$ref: "#/components/schemas/Cause"}}
    VersionList:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [versions]
      properties:
        versions: {type: array, items: {$ref: "#/components/schemas/Version"}}
    Changes:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [identityVersionFrom, identityVersionTo, factsAdded, factsRemoved, recommendations, actions]
      properties:
        identityVersionFrom: {type: integer}
        identityVersionTo: {type: integer}
        factsAdded: {type: array, items: {$ref: "#/components/schemas/Fact"}}
        factsRemoved: {type: array, items: {$ref: "#/components/schemas/Fact"}}
        recommendations: {type: array, items: {$ref: "#/components/schemas/RecommendationChange"}}
        actions: {type: array, items: {$ref: "#/components/schemas/DecidedAction"}}
    RecommendationChange:
      type: object
      required: [ruleId, before, after]
      properties:
        ruleId: {type: string}
        before: {oneOf: [{$ref: "#/components/schemas/VersionReference"}, {type: "null"}]}
        after: {oneOf: [{$ref: "#/components/schemas/VersionReference"}, {type: "null"}]}
    MergeRequest:
      type: object
      required: [changeId, fromMemberId, intoMemberId, reason]
      properties:
        changeId: {$ref: "#/components/schemas/Id"}
        fromMemberId: {$ref: "#/components/schemas/Id"}
        intoMemberId: {$ref: "#/components/schemas/Id"}
        reason: {type: string}
        previewAsOf: {$ref: "#/components/schemas/SystemTime", description: "The asOf of the comparison. 409 previewOutdated if a member has new facts, identifiers or demographics since, or if they have been stated to be different people."}
    SplitRequest:
      type: object
      required: [changeId, memberId, identifiers, intoMemberId, reason]
      properties:
        changeId: {$ref: "#/components/schemas/Id"}
        memberId: {$ref: "#/components/schemas/Id"}
        identifiers: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Identifier"}, description: Empty only to undo the merge of a target that brought none.}
        intoMemberId: {$ref: "#/components/schemas/Id"}
        reason: {type: string}
        member: {$ref: "#/components/schemas/Demographics", description: "For a new target, defaults to the merged member that brought the identifiers, else to what their sources state, else to a copy. An existing target must match, or the reply is 409 memberExists."}
        previewAsOf: {$ref: "#/components/schemas/SystemTime", description: "The asOf of the preview. 409 previewOutdated if a member has new facts, actions, identifiers or demographics since, or a package on a further tablet."}
    IdentityChange:
      type: object
      allOf: [{$ref: "#/components/schemas/MergeRequest"}]
      required: [kind, identifiers, systemTime]
      properties:
        kind: {enum: [merge, split]}
        identifiers: {type: array, items: {$ref: "#/components/schemas/Identifier"}}
        actor: {type: string}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
    IdentityChangePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [changes]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/IdentityChange"}}
    Trace:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [change, facts, recommendationVersions, packages, actions, uncorrectedDevices]
      properties:
        change: {$ref: "#/components/schemas/IdentityChange"}
        facts: {type: array, items: {$ref: "#/components/schemas/Fact"}}
        recommendationVersions: {type: array, items: {$ref: "#/components/schemas/VersionReference"}}
        packages: {type: array, items: {$ref: "#/components/schemas/TracedPackage"}}
        actions: {type: array, items: {$ref: "#/components/schemas/DecidedAction"}}
        uncorrectedDevices: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "Of this page's packages."}
    SplitPreview:
      type: object
      allOf: [{$ref: "#/components/schemas/Trace"}]
      required: [target, targetExists]
      properties:
        target: {$ref: "#/components/schemas/Member"}
        targetExists: {type: boolean}
    TracedPackage:
      type: object
      allOf: [{$ref: "#/components/schemas/HeldPackage"}]
      required: [deviceId, recalledAt, confirmedAt]
      properties:
        deviceId: {$ref: "#/components/schemas/Id"}
        recalledAt: {oneOf: [{$ref: "#/components/schemas/SystemTime"}, {type: "null"}], description: "The device's first sync after the change."}
        confirmedAt: {oneOf: [{$ref: "#/components/schemas/SystemTime"}, {type: "null"}], description: "Its first such sync that did not hold the package, and that shows it was sent later; see docs/semantics.md."}
    LookupRequest:
      type: object
      required: [identifiers]
      properties:
        identifiers: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Identifier"}}
    Link:
      type: object
      allOf: [{$ref: "#/components/schemas/Identifier"}]
      required: [memberId]
      properties:
        memberId: {type: [string, "null"]}
    LinkList:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [links]
      properties:
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
    ActionReview:
      description: The severity and summary are those of the version that was decided.
      type: object
      allOf: [{$ref: "#/components/schemas/Review"}, {$ref: "#/components/schemas/FactChanges"}]
      required: [cause, severity, summary, action]
      properties:
        cause: {enum: [conflict, split, retraction, restore, sequenceReuse, undecryptable]}
        severity: {enum: [info, warning, critical, unknown], description: "Unknown for the causes restore, sequenceReuse and undecryptable."}
        summary: {type: string}
        action: {$ref: "#/components/schemas/DecidedAction"}
        omittedCount: {type: integer, description: "Earlier undermined actions that have no item of their own."}
    AccessReview:
      type: object
      allOf: [{$ref: "#/components/schemas/Review"}]
      required: [cause, access]
      properties:
        cause: {enum: [unusualAccess]}
        access: {$ref: "#/components/schemas/UnusualAccess"}
    IncompleteScanReview:
      description: A retraction, merge or split did not examine the member's actions before the newest 1 GiB.
      type: object
      allOf: [{$ref: "#/components/schemas/Review"}]
      required: [cause]
      properties:
        cause: {enum: [incompleteScan]}
    UnusualAccess:
      type: object
      allOf: [{$ref: "#/components/schemas/DeviceRequest"}, {$ref: "#/components/schemas/ReasonRequest"}]
      required: [accessCount]
      properties:
        accessCount: {type: integer, description: "The members that the device opened without a visit in 24 hours."}
    EventType: {enum: [identity.changed, recommendation.issued, recommendation.withdrawn, action.applied, action.conflict, action.rejected, action.undermined, review.resolved]}
    Event:
      type: object
      required: [eventId, type, systemTime, memberId]
      properties:
        eventId: {type: string}
        type: {$ref: "#/components/schemas/EventType"}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        memberId: {type: string, description: "Empty for a rejected action without a valid one."}
        patientIds: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "The member's ids in sourceId, as of the event's action or else the event."}
        changeId: {$ref: "#/components/schemas/Id"}
        change: {$ref: "#/components/schemas/IdentityChange"}
        recommendationId: {type: string}
        ruleId: {type: string}
        version: {type: integer, description: "For action.applied, the version that has the decision, which the device's findings may have raised."}
        severity: {$ref: "#/components/schemas/Severity"}
        summary: {type: string}
        securityLabels: {type: array, items: {type: string}, description: "Those of the issued version's evidence, if it has any."}
        decision: {$ref: "#/components/schemas/Decision", description: "One that the issued version already has."}
        withdrawalCauses: {type: array, items: {$ref: "#/components/schemas/Cause"}}
        actionId: {type: string, description: "Shared by all events of one action."}
        deviceId: {$ref: "#/components/schemas/Id"}
        sequence: {type: integer}
        action: {$ref: "#/components/schemas/DecidedAction"}
        reviewId: {type: string}
        cause: {enum: [conflict, split, retraction, restore, sequenceReuse, undecryptable]}
        omittedCount: {type: integer, description: "Earlier undermined actions that have no event."}
        resolution: {$ref: "#/components/schemas/Resolution"}
        task: {type: object, description: "An accepted recommendation as a FHIR R4 Task, whose id is the acceptance's actionId."}
        replacedTask: {type: object, description: "The cancelled Task of the acceptance that this acceptance replaces."}
    EventPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [events, cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        cursor: {type: string}
    SubscriptionRequest:
      type: object
      required: [url]
      properties:
        url: {type: string, description: "An https URL, or an http URL on loopback."}
        types: {type: array, items: {$ref: "#/components/schemas/EventType"}, description: "All if empty."}
        sourceId: {$ref: "#/components/schemas/Id"}
        since: {$ref: "#/components/schemas/Time", description: "Moves the cursor. Otherwise a new subscription starts now, and an existing one continues."}
        rotateSecret: {type: boolean}
        skipEventId: {type: string, description: "An event that is not to be delivered, such as refusedEventId."}
    Subscription:
      type: object
      required: [subscriptionId, url, types, cursor]
      properties:
        subscriptionId: {$ref: "#/components/schemas/Id"}
        url: {type: string}
        types: {type: array, items: {$ref: "#/components/schemas/EventType"}}
        sourceId: {$ref: "#/components/schemas/Id"}
        cursor: {type: string, description: "Follows the events that the receiver has accepted."}
        pausedAt: {$ref: "#/components/schemas/Time", description: "The time of the restore that has paused the deliveries. Another PUT resumes them."}
        refusedEventId: {type: string, description: "The event that holds up the deliveries, because the receiver answers it with refusedStatus."}
        refusedStatus: {type: integer}
    SubscriptionReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}, {$ref: "#/components/schemas/Subscription"}]
      required: [secret]
      properties:
        secret: {type: string}
    SubscriptionList:
      type: object
      required: [subscriptions]
      properties:
        subscriptions: {type: array, items: {$ref: "#/components/schemas/Subscription"}}
    WorklistItem:
      type: object
      allOf: [{$ref: "#/components/schemas/VersionReference"}]
      required: [memberName, disposition, delivered]
      properties:
        memberName: {type: string}
        disposition: {enum: [open, accepted, dismissed, deferred]}
        delivered: {type: boolean, description: "It is not open, or a device holds it for a visit that is due."}
        waitingSince: {$ref: "#/components/schemas/SystemTime", description: "The time of the version, or of the first of the open critical versions that it has replaced, also in another member."}
        stale: {type: boolean, description: "As in the member's own recommendations. Absent, like waitingSince, as of a time before release 0.5.0."}
        staleAt: {$ref: "#/components/schemas/Time"}
        staleReasons: {type: array, items: {$ref: "#/components/schemas/StaleReason"}}
    WorklistPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [recommendations]
      properties:
        recommendations: {type: array, items: {$ref: "#/components/schemas/WorklistItem"}}
        stale: {type: boolean, description: "A source that a rule needs is behind or missing, so the list may lack items."}
        staleAt: {$ref: "#/components/schemas/Time"}
        staleReasons: {type: array, items: {$ref: "#/components/schemas/StaleReason"}}
    DecisionRow:
      description: The last five counts are the dismissals with that overrideReason.
      type: object
      required: [period, ruleId, accepted, dismissed, deferred, conflicts, prescriberAware, alreadyAddressed, patientDeclined, notApplicable, wrongData]
      properties:
        period: {type: string, format: date}
        ruleId: {type: string}
        accepted: {type: integer}
        dismissed: {type: integer}
        deferred: {type: integer}
        conflicts: {type: integer}
        prescriberAware: {type: integer}
        alreadyAddressed: {type: integer}
        patientDeclined: {type: integer}
        notApplicable: {type: integer}
        wrongData: {type: integer}
    DecisionReport:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [rows]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/DecisionRow"}}
        countedFrom: {$ref: "#/components/schemas/SystemTime", description: "Present if the first period starts before the upgrade to the event feed. Earlier decisions are not counted."}
    ExportedFact:
      type: object
      allOf: [{$ref: "#/components/schemas/Fact"}]
      required: [effective]
      properties:
        effective: {type: boolean}
    ExportedVersion:
      type: object
      allOf: [{$ref: "#/components/schemas/VersionReference"}, {$ref: "#/components/schemas/Evidence"}]
      required: [identityVersion, causes, standing]
      properties:
        identityVersion: {type: integer}
        causes: {type: array, items: {$ref: "#/components/schemas/Cause"}}
        standing: {type: boolean}
        stale: {type: boolean, description: "Only for a standing version."}
        staleAt: {$ref: "#/components/schemas/Time"}
        staleReasons: {type: array, items: {$ref: "#/components/schemas/StaleReason"}}
    MemberExport:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [member, visits, facts, versions, actions]
      properties:
        member: {$ref: "#/components/schemas/Member"}
        visits: {type: array, items: {$ref: "#/components/schemas/ScheduledVisit"}}
        facts: {type: array, items: {$ref: "#/components/schemas/ExportedFact"}}
        versions: {type: array, items: {$ref: "#/components/schemas/ExportedVersion"}}
        actions: {type: array, items: {$ref: "#/components/schemas/DecidedAction"}}
    ReviewCount:
      type: object
      required: [openCount]
      properties:
        openCount: {type: integer}
    Review:
      type: object
      required: [reviewId, memberId, systemTime, resolution]
      properties:
        reviewId: {type: string, description: "Changes when the item gains a cause."}
        memberId: {type: string, description: Empty if the action is a placeholder.}
        memberName: {type: string}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        resolution: {oneOf: [{$ref: "#/components/schemas/Resolution"}, {type: "null"}]}
    Resolution:
      type: object
      required: [actor, note, systemTime]
      properties:
        fileUnder: {$ref: "#/components/schemas/Id"}
        recordId: {type: string}
        discard: {type: boolean}
        actor: {type: string}
        note: {type: string}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
    ReviewPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [items]
      properties:
        items: {type: array, items: {oneOf: [{$ref: "#/components/schemas/ActionReview"}, {$ref: "#/components/schemas/AccessReview"}, {$ref: "#/components/schemas/IncompleteScanReview"}]}}
    AuditRecord:
      type: object
      required: [systemTime, actor, operation]
      properties:
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        actor: {type: string}
        operation: {type: string}
        memberId: {$ref: "#/components/schemas/Id"}
        changeId: {$ref: "#/components/schemas/Id", description: "The merge or split that the write applied."}
        memberIds: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "The members of an answer or write that names several. With the memberId filter, only that member is given, as memberId."}
        detail: {type: string}
    MemberEdit:
      description: The demographics are those after the change.
      type: object
      allOf: [{$ref: "#/components/schemas/Demographics"}]
      required: [systemTime, identityVersion, linked, unlinked]
      properties:
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        actor: {type: string, description: "Absent, like changeId, in a change that a release before 0.4.0 saved."}
        changeId: {$ref: "#/components/schemas/Id", description: "Present in a merge or split."}
        identityVersion: {type: integer}
        mergedInto: {$ref: "#/components/schemas/Id"}
        linked: {type: array, items: {$ref: "#/components/schemas/IdentifierMove"}, description: "Their earlier facts joined the member at systemTime."}
        unlinked: {type: array, items: {$ref: "#/components/schemas/IdentifierMove"}}
    IdentifierMove:
      type: object
      allOf: [{$ref: "#/components/schemas/Identifier"}]
      properties:
        otherMemberId: {$ref: "#/components/schemas/Id", description: "The member that the identifier came from or went to."}
        matchedBy: {$ref: "#/components/schemas/NumberType", description: "Present in an automatic link, like policyVersion."}
        policyVersion: {type: integer}
        stated: {$ref: "#/components/schemas/Demographics", description: "What its source says about the patient, as of asOf."}
    MemberEditPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [edits]
      properties:
        edits: {type: array, items: {$ref: "#/components/schemas/MemberEdit"}}
    AuditPage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [records]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
    Rule:
      type: object
      required: [ruleId, ruleVersion, title, neededKinds, citations]
      properties:
        ruleId: {type: string}
        ruleVersion: {type: integer}
        title: {type: string}
        neededKinds: {type: array, items: {$ref: "#/components/schemas/SourceKind"}}
        citations: {type: array, items: {type: string}}
    RuleList:
      type: object
      required: [rules]
      properties:
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
    BundledRules:
      type: object
      required: [bundle]
      properties:
        bundle: {type: string}
    RuleUpgradeRequest:
      type: object
      properties:
        replace: {type: boolean, description: "Replace the active rules even if they are not those of a release."}
    Terminology:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [release, conceptCount, ndcCount]
      properties:
        release: {type: string}
        conceptCount: {type: integer}
        ndcCount: {type: integer, description: "NDC products, and the packages of products whose packages differ."}
    CodeMap:
      type: object
      required: [mappings]
      properties:
        mappings:
          type: array
          maxItems: 50000
          items:
            type: object
            required: [system, code]
            properties:
              system: {type: string}
              code: {type: string}
              targetSystem: {type: string}
              targetCode: {type: string}
              factType: {$ref: "#/components/schemas/FactType", description: "Limits the mapping to results, drugs, allergies or other facts. For an ignored code, the default is the types under which it is reported."}
              ignore: {type: boolean, description: "Instead of a target: no rule needs to read this code."}
    CodeMapReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/CodeMap"}]
    UnclassifiedCodes:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}]
      required: [complete, codes]
      properties:
        complete: {type: boolean, description: "False if the source may have unclassified records that were not counted."}
        codes:
          type: array
          items:
            type: object
            required: [type, system, code, count]
            properties:
              type: {$ref: "#/components/schemas/FactType"}
              system: {type: string}
              code: {type: string}
              display: {type: string}
              count: {type: integer, description: "Records that have had this code in any revision."}
    ActiveRules:
      type: object
      allOf: [{$ref: "#/components/schemas/Read"}, {$ref: "#/components/schemas/RuleList"}]
      required: [activatedAt, bundle]
      properties:
        activatedAt: {$ref: "#/components/schemas/SystemTime"}
        bundle: {type: string, description: "The YAML text."}
    RuleChange:
      type: object
      required: [memberId, ruleId, effect, before, after]
      properties:
        effect: {enum: [issued, reissued, withdrawn, none], description: "A new rule version reissues even an unchanged finding."}
        cannotAssess: {enum: [added, removed], description: "Present if the rule enters or leaves the member's cannotAssess."}
        reopens: {enum: [accepted, dismissed, deferred], description: "The disposition that a reissue ends."}
        memberId: {$ref: "#/components/schemas/Id"}
        ruleId: {type: string}
        before: {oneOf: [{$ref: "#/components/schemas/Finding"}, {type: "null"}]}
        after: {oneOf: [{$ref: "#/components/schemas/Finding"}, {type: "null"}]}
    RuleChangePage:
      type: object
      allOf: [{$ref: "#/components/schemas/Page"}]
      required: [changes]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/RuleChange"}}
    Status:
      description: Counts and sizes cover this node's replicas.
      type: object
      required: [nodeId, ready, waitingFor, warnings, clockSkewMillis, settled, leaderId, voterCount, appliedIndex, systemTime, pendingRecomputeCount, storedBytes, factBytes, nodes, zones]
      properties:
        nodeId: {type: string}
        ready: {type: boolean}
        waitingFor: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}, description: "Faults that delay nothing yet, such as a wrong clock."}
        outsideCopyTime:
          $ref: "#/components/schemas/SystemTime"
          description: The latest time that a backup or the archive could restore after the loss of the nodes' disks.
        outsideCopyWarning: {type: string, description: "A ready node has this instead of `outsideCopyTime` while there is no such copy."}
        clockSkewMillis:
          description: By node id, how far this node's clock and each reachable voter's are ahead of the majority's.
          type: object
          additionalProperties: {type: integer}
        settled: {type: boolean, description: No move of a replica or a vote is planned or in progress.}
        leaderId: {type: [string, "null"]}
        voterCount: {type: integer}
        appliedIndex: {type: integer}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        pendingRecomputeCount: {type: integer}
        storedBytes: {type: integer}
        factBytes: {type: integer}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        zones: {type: array, items: {$ref: "#/components/schemas/ZoneStatus"}}
    ZoneStatus:
      type: object
      required: [zone, nodeCount, reachableNodeCount, canBeLost, neededFor]
      properties:
        zone: {type: string}
        nodeCount: {type: integer}
        reachableNodeCount: {type: integer}
        canBeLost: {type: boolean, description: The cluster would go on serving if this zone were lost now.}
        neededFor: {type: array, items: {type: string}, description: What the other zones lack.}
    NodeStatus:
      type: object
      required: [id, zone, url, state, voter, voting, reachable, ready, health, roundTripMillis, appliedIndex, replicaCount, servingReplicaCount]
      properties:
        id: {type: string}
        zone: {type: string}
        url: {type: string}
        state: {enum: [active, draining, removing]}
        voter: {type: boolean}
        voting: {type: boolean, description: "It is a voter, and its log has recovered since its last start."}
        roundTripMillis: {type: integer, description: The shortest recent round trip from the node that answers.}
        reachable: {type: boolean}
        health: {enum: [healthy, slowResponses, slowDisk, unresponsive]}
        ready: {type: boolean}
        appliedIndex: {type: integer}
        replicaCount: {type: integer}
        servingReplicaCount: {type: integer}
    NodeRequest:
      type: object
      required: [zone, host, httpPort, logPort, peerPort]
      properties:
        zone: {$ref: "#/components/schemas/NodeName"}
        host: {type: string}
        httpPort: {type: integer, minimum: 1, maximum: 65535}
        logPort: {type: integer, minimum: 1, maximum: 65535}
        peerPort: {type: integer, minimum: 1, maximum: 65535}
    Growth:
      type: object
      required: [prepared]
      properties:
        prepared: {type: boolean}
    Vouched:
      type: object
      required: [vouched]
      properties:
        vouched: {type: boolean}
    Backup:
      type: object
      required: [state, directory]
      properties:
        state: {enum: [running, complete, failed]}
        directory: {type: string}
        systemTime: {$ref: "#/components/schemas/SystemTime"}
        outsideCopy: {type: boolean, description: Whether a complete backup shares no file system with the node's data.}
        error: {type: string}
    Health:
      type: object
      required: [status]
      properties:
        status: {enum: [up]}
    Readiness:
      type: object
      required: [ready]
      properties:
        ready: {type: boolean}
    CdsServices:
      type: object
      required: [services]
      properties:
        services: {type: array, items: {$ref: "#/components/schemas/CdsService"}}
    CdsService:
      type: object
      required: [id, hook, title, description, usageRequirements]
      properties:
        id: {type: string}
        hook: {enum: [patient-view]}
        title: {type: string}
        description: {type: string}
        usageRequirements: {type: string}
        prefetch: {type: object, properties: {patient: {type: string}}}
    CdsRequest:
      type: object
      required: [hook, hookInstance, context]
      properties:
        hook: {enum: [patient-view]}
        hookInstance: {type: string}
        context: {$ref: "#/components/schemas/CdsContext"}
        prefetch:
          type: object
          properties:
            patient: {type: object, description: A FHIR Patient., properties: {birthDate: {type: string}, gender: {type: string}}}
    CdsContext:
      type: object
      required: [userId, patientId]
      properties:
        userId: {type: string}
        patientId: {$ref: "#/components/schemas/Id", description: "The member id, or the patient id in the base URL's source."}
    CdsCards:
      type: object
      required: [cards]
      properties:
        cards: {type: array, items: {$ref: "#/components/schemas/CdsCard"}}
    CdsCard:
      type: object
      required: [summary, detail, indicator, source]
      properties:
        uuid: {type: string, description: "Only for a device token. Opaque, and not in UUID format."}
        summary: {type: string, maxLength: 139}
        detail: {type: string}
        indicator: {$ref: "#/components/schemas/Severity"}
        source: {$ref: "#/components/schemas/CdsSource"}
        suggestions: {type: array, items: {$ref: "#/components/schemas/CdsSuggestion"}}
        selectionBehavior: {enum: [at-most-one]}
        overrideReasons: {type: array, items: {type: object, properties: {system: {type: string}, code: {type: string}, display: {type: string}}}}
    CdsSource:
      type: object
      required: [label]
      properties:
        label: {type: string}
    CdsSuggestion:
      type: object
      required: [uuid, label]
      properties:
        uuid: {type: string}
        label: {type: string}
    CdsFeedback:
      type: object
      required: [feedback]
      properties:
        feedback: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/CdsFeedbackItem"}}
    CdsFeedbackItem:
      type: object
      required: [card, outcome, outcomeTimestamp]
      properties:
        card: {type: string}
        outcome: {enum: [accepted, overridden]}
        outcomeTimestamp: {$ref: "#/components/schemas/Time"}
        acceptedSuggestions: {type: array, description: "Ignored, because a card has one suggestion."}
        overrideReason: {$ref: "#/components/schemas/CdsOverrideReason"}
    CdsOverrideReason:
      type: object
      properties:
        reason:
          description: Saved as the action's overrideReason, in the form SYSTEM|CODE.
          type: object
          required: [code]
          properties: {system: {type: string}, code: {type: string}}
        userComment: {type: string, description: "Saved as the action's note."}
    CdsFeedbackReply:
      type: object
      allOf: [{$ref: "#/components/schemas/Commit"}]
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/DecidedAction"}, description: "One for each item that was not a repeat."}
