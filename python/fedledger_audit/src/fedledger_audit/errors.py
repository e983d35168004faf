"""The failures of an audit, with the exit codes of `fedledger audit`."""


class AuditError(Exception):
    exit_code = 1


class VerificationError(AuditError):
    """The data breaks a rule of the protocol."""


class FaultyCopyError(VerificationError):
    """Only depots that may be faulty served the data. It is invalid, and the others lack it."""


class UsageError(AuditError):
    """The given input does not allow an audit."""

    exit_code = 2


class UnavailableError(AuditError):
    """The source is unreachable or does not have the data."""

    exit_code = 3


class ExpiredError(AuditError):
    """The verified state shows that the content of a selected round has expired."""

    exit_code = 4


def require(condition: object, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def require_equal(actual: object, expected: object, name: str) -> None:
    if actual != expected:
        raise VerificationError(
            f"{name} is {format_value(actual)}, expected {format_value(expected)}"
        )


def format_value(value: object) -> str:
    return value.hex() if isinstance(value, bytes) else repr(value)
