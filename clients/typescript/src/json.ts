const MAY_ROUND = /[-:,[]\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|[-\d][-+.\deE]*/g;

/** As JSON.parse, but a whole number that a double would round becomes a bigint. */
export function parse(text: string): any {
  if (!MAY_ROUND.test(text)) return JSON.parse(text);
  const boxed = text.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `{"":"${token}"}` : token);
  return JSON.parse(boxed, (_, value) => value?.[''] === undefined ? value : BigInt(value['']));
}
