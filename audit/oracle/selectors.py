"""What docs/queries.md says that a selector matches, for the kinds of value that the scenarios write."""
import operator
import re

ORDERS = {"$gt": operator.gt, "$gte": operator.ge, "$lt": operator.lt, "$lte": operator.le}


def matches(record, selector, any_conflict=False):
    def holds(field, conditions):
        if field in ("$and", "$or", "$nor"):
            outcomes = [matches(record, each, any_conflict) for each in conditions]
            return {"$and": all(outcomes), "$or": any(outcomes), "$nor": not any(outcomes)}[field]
        return any(meets(value, conditions) for value in values(record, field, any_conflict))
    return all(holds(field, conditions) for field, conditions in selector.items())


def values(record, field, any_conflict=False):
    """The shown value first. None stands for a missing one."""
    if field == "_id":
        return [record["id"]]
    name, _, inner = field.partition(".")
    found = [record["body"].get(name), *(other["value"] for other in record["conflicts"].get(name, []) if any_conflict)]
    return [value and value.get(inner) for value in found] if inner else found


def meets(value, conditions):
    elements = value if isinstance(value, list) else [value]

    def holds(name, operand):
        match name:
            case "$eq": return operand in elements or operand == value
            case "$ne": return not holds("$eq", operand)
            case "$in": return any(holds("$eq", each) for each in operand)
            case "$all": return all(holds("$eq", each) for each in operand)
            case "$exists": return (value is not None) == operand
            case "$size": return isinstance(value, list) and len(value) == operand
            case "$regex": return any(isinstance(each, str) and re.search(operand, each) for each in elements)
            case "$elemMatch": return isinstance(value, list) and any(meets(each, operand) for each in value)
            case "$not": return not meets(value, operand)
        return any(type(each) is type(operand) and ORDERS[name](each, operand) for each in elements)
    return all(holds(*each) for each in (conditions if isinstance(conditions, dict) else {"$eq": conditions}).items())


def rank(record, sort):
    """A key for the order of an answer, where at most one field is sorted, and holds numbers or is missing."""
    for field, direction in (sort[0] if sort else {}).items():
        value = values(record, field)[0]
        place = -1 if value is None else value
        return place if direction == "asc" else -place, record["id"]
    return 0, record["id"]


def objection(query, before, answer, after, is_steady):
    """Holds an answer against the scans around it. A steady record, if both show it alike, was so at the query's instant too."""
    def wanted(record):
        return matches(record, query["selector"], query.get("conflicts") == "any")

    ranks = [rank(record, query["sort"]) for record in answer]
    if ranks != sorted(set(ranks)):
        return "it is out of order, or has a repeat"
    if strays := [record for record in answer if not wanted(record)]:
        return f"{len(strays)} records do not match, as {strays[0]}"
    shown, is_full = {record["id"]: record for record in answer}, len(answer) == query["limit"]
    for record_id in filter(is_steady, before.keys() | shown.keys()):
        if (record := before.get(record_id)) == after.get(record_id):
            due = record if record and wanted(record) and not (is_full and rank(record, query["sort"]) > ranks[-1]) else None
            if shown.get(record_id) != due:
                return f"it has {shown.get(record_id)} where both scans have {record}"
    return None
