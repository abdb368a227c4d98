import { formatDemographics } from "../shared/format";
import type { Schemas } from "../shared/schemas";
import { MemberLink } from "./tables";

/** Names the members whose death an item disputes, and asks whether a recorded death stands. */
export function VitalStatusChoice({ members }: { members: Schemas["Member"][] }) {
  return (
    <fieldset class="stack readings">
      {members.map((member) => (
        <p key={member.memberId}>
          <MemberLink memberId={member.memberId} name={member.name} /> ·{" "}
          {formatDemographics(member)}
          {!member.deceasedAt && " · No death is recorded"}
        </p>
      ))}
      {members.some(({ deceasedAt }) => deceasedAt) && (
        <>
          <label class="choice">
            <input type="radio" name="vitalStatus" value="alive" required />
            Alive: remove the death, and keep the alerts
          </label>
          <label class="choice">
            <input type="radio" name="vitalStatus" value="deceased" required />
            Deceased: the death stands, and all alerts end
          </label>
        </>
      )}
    </fieldset>
  );
}
