"""Renewal of a reader's certificate."""

from datetime import timedelta

from conftest import run_cirrus
from test_connectivity import backdate_certificate


def test_short_command_renews_a_due_certificate(alliance, tmp_path):
    profile, invitation = tmp_path / "renewing", tmp_path / "invitation"
    alliance.run_as(
        "operator",
        *("alliance", "invite", "--name=renewing", "--role=reader"),
        f"--output={invitation}",
    )
    run_cirrus("join", "--invitation", invitation, "--dir", profile)
    certificate_path = profile / "certificate.pem"
    for _ in range(100):
        backdate_certificate(alliance, profile, timedelta(300), timedelta(65))
        certificate = certificate_path.read_bytes()
        run_cirrus("pool", "versions", "--profile", profile)
        assert certificate_path.read_bytes() != certificate
