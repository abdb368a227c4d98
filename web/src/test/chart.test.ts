import assert from "node:assert/strict";
import { test } from "node:test";
import {
  type ChartGroup,
  findSubject,
  formatGroupName,
  formatProductName,
  listProducts,
} from "../main/shared/chart";
import type { Schemas } from "../main/shared/schemas";

function createOrder(strength: number, fields: Partial<Schemas["ChartItem"]> = {}) {
  const display = `Warfarin ${strength} mg`;
  return {
    type: "medicationOrder",
    code: `${strength}`,
    display,
    ...fields,
  } as Schemas["ChartItem"];
}

test("a stopped or negated order does not name a drug", () => {
  for (const denial of [{ qualifiers: ["stopped"] }, { negated: true }]) {
    for (const type of ["medicationOrder", "medicationDispense"] as const) {
      const group: ChartGroup = [createOrder(5, denial), createOrder(2, { type })];
      assert.equal(findSubject(group).code, "2");
      assert.equal(formatGroupName(group), "Warfarin 2 mg");
      assert.deepEqual(listProducts(group), [group]);
    }
  }
});

test("each current product has its own answer", () => {
  const answer = createOrder(5, { type: "medicationStatement", author: "nurse", negated: true });
  const group: ChartGroup = [answer, createOrder(2), createOrder(5), createOrder(2)];
  assert.equal(formatGroupName(group), "Warfarin 2 mg and Warfarin 5 mg");
  assert.deepEqual(
    listProducts(group).map((product) => findSubject(product).code),
    ["2", "5"],
  );
});

test("orders without a display are told apart by their codes, and fills are not", () => {
  const createGroup = (type: Schemas["ChartItem"]["type"]) =>
    [1, 5].map((strength) =>
      createOrder(strength, { type, display: undefined, codeName: "Warfarin" }),
    ) as ChartGroup;
  const orders = createGroup("medicationOrder");
  assert.equal(formatGroupName(orders), "Warfarin");
  assert.deepEqual(listProducts(orders).map(formatProductName), [
    "Warfarin (code 1)",
    "Warfarin (code 5)",
  ]);
  assert.equal(listProducts(createGroup("medicationDispense")).length, 1);
});

test("another coding's display tells fills apart", () => {
  const group = [1, 5].map((strength) => {
    const { code = "", display } = createOrder(strength);
    const otherCodings = [{ system: "local", code, display }];
    return createOrder(strength, { type: "medicationDispense", display: undefined, otherCodings });
  }) as ChartGroup;
  assert.deepEqual(listProducts(group).map(formatProductName), ["Warfarin 1 mg", "Warfarin 5 mg"]);
});

test("another coding names the allergen of a generic code", () => {
  const otherCodings = [{ system: "sct", code: "111088007", display: "Latex" }];
  const allergy = createOrder(1, {
    type: "allergy",
    display: "Allergy to substance",
    otherCodings,
  });
  assert.equal(formatGroupName([allergy]), "Allergy to substance: Latex");
});

test("an order whose text is in another coding, or missing, is its own product", () => {
  const otherCodings = [{ system: "local", code: "W5", display: "Warfarin 5 mg" }];
  const listNames = (order: Partial<Schemas["ChartItem"]>) =>
    listProducts([createOrder(5, { display: undefined, ...order }), createOrder(1)])
      .map(formatProductName)
      .sort();
  assert.deepEqual(listNames({ otherCodings }), ["Warfarin 1 mg", "Warfarin 5 mg"]);
  assert.deepEqual(listNames({ codeName: "Warfarin" }), ["Warfarin (code 5)", "Warfarin 1 mg"]);
  assert.deepEqual(listNames({ code: "1" }), ["Warfarin 1 mg"]);
});
