import type { ComponentChildren } from "preact";
import { type ChartGroup, findSubject } from "../shared/chart";
import { Badge, Form, Panel, Time } from "../shared/components";
import { formatFactName, formatFinding } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { OutdatedDraft } from "./DraftNotices";
import { NON_DRUG_FIELD, UNIT_SUFFIX } from "./findingDrafts";
import {
  encodeSubstance,
  INGREDIENTS,
  isRepeatedAllergy,
  listAnswerFindings,
  listAnswerSubjects,
  type Observation,
  type OwnFinding,
  parseVitals,
  type Recorder,
  statesNoAllergy,
  VITAL_SIGNS,
} from "./findings";

/** A name of this many UTF-16 units stays below the server's limit of 256 bytes for a code. */
const MAX_NAME_LENGTH = 80;
const ALLERGY_FIELDS = ["allergen", NON_DRUG_FIELD];
const DRUG_FIELDS = ["drug", "directions"];

/** Each edit also saves `companions`. */
function bindInput(
  { draft, saveDraft }: Recorder,
  name: string,
  defaultValue = "",
  companions = {},
) {
  return {
    name,
    value: draft.values[name] || defaultValue,
    onInput: ({ target }: Event) =>
      saveDraft({ ...companions, [name]: (target as HTMLInputElement).value }),
  };
}

function VitalField({
  sign,
  recorder,
}: {
  sign: (typeof VITAL_SIGNS)[number];
  recorder: Recorder;
}) {
  const {
    display,
    codes: [code = ""],
    units,
  } = sign;
  const unitName = code + UNIT_SUFFIX;
  // A value that an earlier release stored without its unit has the first one.
  const lastUnit = recorder.draft.values[code] ? undefined : recorder.units[unitName];
  const unitInput = bindInput(recorder, unitName, lastUnit ?? units[0]?.names[0]);
  return (
    <div class="measure">
      <label>
        {display}
        <input
          inputMode="decimal"
          autocomplete="off"
          maxLength={8}
          {...bindInput(recorder, code, "", { [unitName]: unitInput.value })}
        />
      </label>
      {units.length > 1 ? (
        <select aria-label={`Unit of ${display.toLowerCase()}`} {...unitInput}>
          {units.map(({ names }) => (
            <option key={names} value={names[0]}>
              {names.at(-1)}
            </option>
          ))}
        </select>
      ) : (
        <span class="muted">{units[0]?.names.at(-1)}</span>
      )}
    </div>
  );
}

export function VitalsForm({ recorder }: { recorder: Recorder }) {
  const draftNames = VITAL_SIGNS.flatMap(({ codes: [code = ""] }) => [code, code + UNIT_SUFFIX]);
  return (
    <Panel title="Record vitals">
      <OutdatedDraft recorder={recorder} names={draftNames} />
      <Form
        layout="stack"
        onSubmit={({ getText }) => recorder.recordFindings(parseVitals(getText), draftNames)}
      >
        <div class="vitals">
          {VITAL_SIGNS.map((sign) => (
            <VitalField key={sign.display} sign={sign} recorder={recorder} />
          ))}
        </div>
        <div>
          <button type="submit" class="primary">
            Save vitals
          </button>
        </div>
      </Form>
    </Panel>
  );
}

function SubstanceField({
  recorder,
  name,
  children,
}: {
  recorder: Recorder;
  name: string;
  children: ComponentChildren;
}) {
  return (
    <>
      <label class="fill">
        {children}
        <input
          list="ingredients"
          autocomplete="off"
          required
          maxLength={MAX_NAME_LENGTH}
          {...bindInput(recorder, name)}
        />
      </label>
      <datalist id="ingredients">
        {[...INGREDIENTS.keys()].map((ingredient) => (
          <option key={ingredient} value={ingredient} />
        ))}
      </datalist>
    </>
  );
}

export function AllergyForm({
  recorder,
  section,
}: {
  recorder: Recorder;
  section: Schemas["ChartSection"];
}) {
  const isNonDrug = !!recorder.draft.values[NON_DRUG_FIELD];

  function saveAllergy(name: string) {
    const substance = encodeSubstance(name);
    if (isNonDrug && INGREDIENTS.has(substance.display ?? "")) {
      throw new Error(`${substance.display} is a drug. Clear “Not a drug”.`);
    }
    const qualifiers = isNonDrug ? ["nonDrug"] : [];
    const allergy: Observation = { type: "allergy", ...substance, qualifiers };
    if (statesNoAllergy(allergy)) {
      throw new Error(`“${substance.display}” is no allergy. Save only what the member reacts to.`);
    }
    if (isRepeatedAllergy(allergy, section, recorder.findings)) {
      throw new Error(`You have already recorded the allergy to ${substance.display}.`);
    }
    return recorder.recordFindings([allergy], ALLERGY_FIELDS);
  }

  return (
    <Panel title="Record an allergy">
      <OutdatedDraft recorder={recorder} names={ALLERGY_FIELDS} />
      <Form onSubmit={({ getText }) => saveAllergy(getText("allergen"))}>
        <SubstanceField recorder={recorder} name="allergen">
          Allergic to
        </SubstanceField>
        <label class="choice">
          <input
            type="checkbox"
            checked={isNonDrug}
            onInput={({ currentTarget }) =>
              recorder.saveDraft({ [NON_DRUG_FIELD]: currentTarget.checked ? "yes" : "" })
            }
          />
          Not a drug
        </label>
        <button type="submit" class="primary">
          Save allergy
        </button>
      </Form>
      <small>
        The rules check only the suggested drugs. Check any other against the medications yourself.
      </small>
    </Panel>
  );
}

export function DrugForm({ recorder }: { recorder: Recorder }) {
  return (
    <Panel title="Add a drug that is not listed">
      <OutdatedDraft recorder={recorder} names={DRUG_FIELDS} />
      <Form
        onSubmit={({ getText }) =>
          recorder.recordFindings(
            [
              {
                type: "medicationStatement",
                ...encodeSubstance(getText("drug")),
                directions: getText("directions") || undefined,
              },
            ],
            DRUG_FIELDS,
          )
        }
      >
        <SubstanceField recorder={recorder} name="drug">
          Drug name
        </SubstanceField>
        <label class="fill">
          How it is taken (optional)
          <input autocomplete="off" maxLength={500} {...bindInput(recorder, "directions")} />
        </label>
        <button type="submit" class="primary">
          Save drug
        </button>
      </Form>
    </Panel>
  );
}

/** Records whether the member takes the drug. The other button replaces `answer`. */
export function DrugAnswer({
  group,
  answer,
  clinicianId,
  recorder,
}: {
  group: ChartGroup;
  clinicianId: string;
  answer?: OwnFinding;
  recorder: Recorder;
}) {
  const subject = findSubject(group);
  const isAnswer = (negated: boolean) => !!answer && !!answer.observation.negated === negated;

  async function saveAnswer(negated: boolean) {
    if (isAnswer(negated)) {
      return;
    }
    // A drug that only this clinician has listed keeps that entry, with its directions.
    if (answer && (answer.observation.negated || !subject.author)) {
      for (const finding of listAnswerFindings(group, recorder.findings, answer)) {
        await recorder.retractFinding(finding);
      }
    }
    // The answer reveals as much as the records that it is about.
    const labels = [...new Set(group.flatMap(({ securityLabels = [] }) => securityLabels))];
    await recorder.recordFindings(
      listAnswerSubjects(group, clinicianId, negated).map((item) => ({
        type: "medicationStatement",
        system: item.system ?? "",
        code: item.code ?? "",
        display: formatFactName(item),
        otherCodings: item.otherCodings,
        qualifiers: item.qualifiers?.filter((name) => name === "topical" || name === "mixture"),
        securityLabels: labels.length > 0 ? labels : undefined,
        negated,
      })),
    );
  }

  return (
    <Form onSubmit={({ getText }) => saveAnswer(getText("negated") === "true")}>
      {[false, true].map((negated) => (
        <button
          key={negated}
          type="submit"
          name="negated"
          value={String(negated)}
          aria-pressed={isAnswer(negated)}
        >
          {negated ? "Stopped" : "Taking"}
        </button>
      ))}
    </Form>
  );
}

export function OwnFindings({ type, recorder }: { type: Observation["type"]; recorder: Recorder }) {
  const findings = recorder.findings.filter(({ observation }) => observation.type === type);
  return findings.length === 0 ? null : (
    <Panel title="Your recent findings">
      <ul class="facts">
        {findings.map((finding) => (
          <li class="row" key={JSON.stringify(finding.observation)}>
            <span class="fill">
              {formatFinding(finding.observation)}
              <small>
                <Time value={finding.observation.validFrom ?? ""} />
              </small>
            </span>
            {finding.isInReview ? (
              <Badge tone="warning">Awaits review</Badge>
            ) : (
              <Badge tone={finding.isUnsent ? "info" : "success"}>
                {finding.isUnsent ? "Waiting to sync" : "Saved"}
              </Badge>
            )}
            <Form
              onSubmit={() =>
                confirm(`Retract “${formatFinding(finding.observation)}” as a mistake?`) &&
                recorder.retractFinding(finding)
              }
            >
              <button type="submit">Retract</button>
            </Form>
          </li>
        ))}
      </ul>
    </Panel>
  );
}
