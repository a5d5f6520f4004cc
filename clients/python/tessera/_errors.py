from typing import Any, ClassVar, Literal

# A gateway's problem, as api.Problem, or one that the client found, which has no "status".
Trouble = dict[str, Any]

CLOSED = {"code": "client_closed", "title": "The client has been closed"}


def no_answer(detail: str) -> Trouble:
    return {"code": "no_answer", "title": "No gateway has answered", "detail": detail}


class TesseraError(Exception):
    """A call that did not end as done. It is either NotDone or Unknown.

    `problem` tells of the last try, and `outcome` of them all. A write has its `key`.
    """

    outcome: ClassVar[Literal["not_done", "unknown"]]

    def __init__(self, operation: str, problem: Trouble, key: str | None = None) -> None:
        super().__init__(operation, problem, key)
        self.problem: Trouble = {**problem, "outcome": self.outcome}
        self.code: str = problem["code"]
        self.key = key

    def __str__(self) -> str:
        words = self.args[0], self.code, self.problem["title"], self.problem.get("detail")
        return ": ".join(filter(None, words))


class NotDone(TesseraError):
    """The request did not take effect, and never will."""

    outcome = "not_done"


class Unknown(TesseraError):
    """The request may have taken effect, or still may. Repeat it with this `key` to find out."""

    outcome = "unknown"
