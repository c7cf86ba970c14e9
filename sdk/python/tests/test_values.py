"""What is stored of a request or a receipt."""

import dataclasses
import datetime
import inspect
import json
import random
from collections.abc import Iterable
from decimal import Decimal
from typing import Annotated

import pydantic
import pytest
import stripe

import intentledger as il
from intentledger._injected import default_request
from intentledger._values import decode, encode


class Payee(pydantic.BaseModel):
    name: str


class BankPayee(Payee):
    iban: str


@dataclasses.dataclass
class Seat:
    row: int


@dataclasses.dataclass
class WindowSeat(Seat):
    side: str


class Order(pydantic.BaseModel):
    payees: dict[str, list[Payee | None]] = {}
    seat: Seat | None = None
    extras: set[str] = set()
    nights: frozenset[int] = frozenset()
    file: bytes = b""
    day: datetime.date = datetime.date(2030, 5, 3)
    cents: Annotated[int, pydantic.PlainSerializer(lambda cents: f"{cents}c")] = 0


def request(value):
    return encode(value, is_request=True)


def generated(values, order):
    """`values` picks what it holds, and `order` only how its sets are built."""

    def some(items):
        chosen = values.sample(items, values.randrange(3))
        return order.sample(chosen, len(chosen))

    payee = values.choice([None, Payee(name="a"), BankPayee(name="a", iban="1"), BankPayee(name="a", iban="2")])
    seat = values.choice([None, Seat(1), WindowSeat(1, "left"), WindowSeat(1, "right")])
    file = values.choice([b"", b"text", b"\xe2\xe3", b"\xe2\xe4"])
    return Order(payees={"x": [payee]}, seat=seat, extras=some(["cot", "spa"]), nights=some([0, 8, 16]), file=file)


def test_generated_calls_have_equal_requests_only_if_they_are_equal():
    order = random.Random(0)
    calls = [generated(random.Random(seed % 150), order) for seed in range(300)]
    stored = [(call, request(call)) for call in calls]
    assert all((a == b) == (of_a == of_b) for a, of_a in stored for b, of_b in stored)


def test_a_request_that_lost_nothing_is_stored_as_the_models_own_json():
    order = Order(payees={"x": [Payee(name="é"), None]}, seat=Seat(1), extras={"cot"}, file=b"text", cents=5)
    own = json.dumps(order.model_dump(mode="json"), sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    assert request(order) == own.encode()


def test_a_check_gets_the_fields_of_a_subclass_and_a_set_in_order():
    order = Order(payees={"x": [BankPayee(name="a", iban="1")]}, extras=set("zyxwvu"), nights={8, 10, 3})
    stored = decode(request({"order": order}))["order"]
    assert stored["payees"] == {"x": [{"name": "a", "iban": "1"}]}
    assert (stored["extras"], stored["nights"]) == (list("uvwxyz"), [3, 8, 10])


@pytest.mark.parametrize("file", [b"BEGIN:VCALENDAR", b"%PDF\xe2\xe3"])
def test_a_receipts_bytes_come_back_as_bytes(file):
    receipt = decode(encode(Order(file=file, cents=5)))
    assert (receipt["file"], receipt["day"], receipt["cents"]) == (file, "2030-05-03", "5c")


def test_half_an_emoji_comes_back_as_it_was():
    assert decode(encode({"note": "Welcome \\\ud83d"})) == {"note": "Welcome \\\ud83d"}
    assert decode(encode(Payee.model_construct(name="\ud83d"))) == {"name": "\ud83d"}


def test_a_secret_is_refused_before_the_claim_unless_it_is_left_out(ledger, task, hotel):
    class Guest(pydantic.BaseModel):
        passport: pydantic.SecretStr

    class Member(pydantic.BaseModel):
        key: pydantic.SecretStr = pydantic.Field(exclude=True)

    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant, guest):
        return hotel.book(grant, "ann")

    with ledger.begin(task, "book"):
        with pytest.raises(il.Invalid, match="SecretStr would be stored as its mask"):
            book([Guest(passport="P1")])
        assert hotel.standing() == []
        book(Member(key="k"))
    assert hotel.standing() == ["ann"]
    assert decode(encode(Guest(passport="P1"))) == {"passport": "**********"}


def test_a_retry_that_spells_a_number_otherwise_repeats_its_call(ledger, task, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant, price):
        return hotel.book(grant, "ann")

    with ledger.begin(task, "book"):
        first = book(300)
    assert ledger.run(task, "book", lambda _: book(300.0)) == first


def test_a_subclass_is_stored_whole_whatever_its_base_lacks():
    class Method(pydantic.BaseModel):
        pass

    class Card(Method):
        number: str

    class OpenPayee(Payee, extra="allow"):
        pass

    @dataclasses.dataclass
    class Place:
        pass

    @dataclasses.dataclass
    class Table(Place):
        number: int

    class Bill(pydantic.BaseModel):
        method: Method
        payee: Payee
        place: Place

    stored = decode(request(Bill(method=Card(number="42"), payee=OpenPayee(name="a", iban="1"), place=Table(7))))
    assert stored == {"method": {"number": "42"}, "payee": {"name": "a", "iban": "1"}, "place": {"number": 7}}


class Open(pydantic.BaseModel, extra="allow"):
    currency: str = "eur"


class Computed(pydantic.BaseModel):
    @pydantic.computed_field
    def kind(self) -> str:
        return type(self).__name__


class Tagged(pydantic.BaseModel):
    @pydantic.model_serializer(mode="wrap")
    def tag(self, dump):
        return {"type": type(self).__name__, **dump(self)}


@pytest.mark.parametrize("base", [Open, Computed, Tagged])
def test_a_subclass_is_stored_whole_whatever_its_base_adds(base):
    card = pydantic.create_model("Card", __base__=base, number=(str, ...))(number="42", note="a gift")
    order = pydantic.create_model("Order", method=(base, ...), others=(dict[str, list[base | None]], ...))
    stored = decode(request(order(method=card, others={"a": [card]})))
    assert stored == {"method": card.model_dump(), "others": {"a": [card.model_dump()]}}


def test_a_serializers_short_form_stands_though_the_model_has_a_base_with_no_fields():
    class Strict(pydantic.BaseModel, extra="forbid"):
        pass

    class Card(Strict):
        number: str

    class Order(Strict):
        card: Annotated[Card, pydantic.PlainSerializer(lambda card: {"last4": card.number[-4:]})]

    assert decode(request(Order(card=Card(number="424242")))) == {"card": {"last4": "4242"}}


def test_a_mask_is_refused_as_a_key_and_as_a_computed_field():
    class Keyed(pydantic.BaseModel):
        shares: dict[pydantic.SecretStr, int]

    class Derived(pydantic.BaseModel):
        @pydantic.computed_field
        def card(self) -> pydantic.SecretStr:
            return pydantic.SecretStr("4242")

    for model in Keyed(shares={"4242": 1}), Derived():
        with pytest.raises(ValueError, match="mask"):
            request(model)


def test_a_mask_is_refused_wherever_it_ends_up():
    class Voucher(pydantic.BaseModel):
        code: pydantic.SecretBytes

    class Nested(pydantic.BaseModel):
        card: pydantic.SecretStr

        @pydantic.model_serializer(mode="wrap")
        def nest(self, plain):
            return {"payment": plain(self)}

    class Shown(pydantic.BaseModel):
        card: str
        key: pydantic.SecretStr = pydantic.Field(exclude=True)

    for model in Voucher(code=b"1"), Nested(card="1"):
        with pytest.raises(ValueError, match="would be stored as its mask"):
            request(model)
    assert decode(request(Shown(card="*" * 10, key="k"))) == {"card": "*" * 10}


def test_an_iterator_is_refused_and_not_used_up():
    class Party(pydantic.BaseModel):
        guests: Iterable[str]

    party = Party(guests=["ada", "bob"])
    with pytest.raises(ValueError, match="can be read only once"):
        request([party])
    assert list(party.guests) == ["ada", "bob"]


def test_a_field_of_the_graphs_state_is_never_left_out():
    from langgraph.prebuilt import InjectedState

    def book(guests: Annotated[object, InjectedState("guests")]):
        pass

    of = default_request(book, inspect.signature(book))
    assert decode(request(of({"guests": {"bob", "ada"}}))) == {"guests": ["ada", "bob"]}
    with pytest.raises(TypeError, match="timedelta is not JSON"):
        request(of({"guests": datetime.timedelta(1)}))


def test_a_fraction_that_no_float_holds_keeps_its_digits():
    assert decode(b'{"rate":0.1,"wei":1.000000000000000001}') == {"rate": 0.1, "wei": Decimal("1.000000000000000001")}


def test_a_stripe_object_is_a_receipt_less_its_client_secret(ledger, task, bank):
    payment = stripe.PaymentIntent.construct_from({"id": "pi_1", "client_secret": "s", "metadata": {"a": "b"}}, "key")
    pay = il.protect(provider=bank.provider, intent=il.Intent("payment"), name="pay", purpose="charge", currency="usd")(
        lambda grant: grant.token and payment
    )
    assert ledger.run(task, "pay", lambda _: pay()) == {"id": "pi_1", "metadata": {"a": "b"}}
