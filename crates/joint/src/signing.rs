//! One signature: each signer commits to fresh nonces, and then signs with everyone's commitments.

use std::collections::BTreeMap;

use frost_ed25519::keys::{KeyPackage, SigningShare, VerifyingShare};
use frost_ed25519::{self as frost, SigningPackage, round1, round2};
use rand_core::OsRng;
use tovana_protocol::Signature;

use crate::{Encoded, Error, JointAccount, blame_signer, to_identifier};

/// By signer's index.
pub type Commitments = BTreeMap<u16, Encoded>;

/// One signer's part of the key.
pub struct Share {
    pub account: JointAccount,
    pub signer_index: u16,
    pub(crate) key: KeyPackage,
}

/// Two signatures with the same nonces would reveal the share, so they cannot be copied or stored.
pub struct SigningNonces(round1::SigningNonces);

impl Share {
    pub fn from_secret(
        account: JointAccount,
        signer_index: u16,
        secret: [u8; 32],
    ) -> Result<Self, Error> {
        let (identifier, secret) =
            (to_identifier(signer_index)?, SigningShare::deserialize(&secret)?);
        let public = VerifyingShare::from(secret);
        if account.keys.verifying_shares().get(&identifier) != Some(&public) {
            let message = format!("the secret is not that of signer {signer_index} of the account");
            return Err(Error::InvalidInput(message));
        }
        let key = KeyPackage::new(
            identifier,
            secret,
            public,
            *account.keys.verifying_key(),
            account.threshold,
        );
        Ok(Self { account, signer_index, key })
    }

    pub fn to_secret(&self) -> [u8; 32] {
        self.key.signing_share().serialize().try_into().expect("a scalar has 32 bytes")
    }

    /// Also returns the commitment to them.
    pub fn generate_nonces(&self) -> Result<(SigningNonces, Encoded), Error> {
        let (nonces, commitment) = round1::commit(self.key.signing_share(), &mut OsRng);
        Ok((SigningNonces(nonces), Encoded(commitment.serialize()?)))
    }

    /// Returns this signer's part of the signature of `message`.
    pub fn sign_message(
        &self,
        SigningNonces(nonces): SigningNonces,
        commitments: &Commitments,
        message: &[u8],
    ) -> Result<Encoded, Error> {
        Ok(Encoded(
            round2::sign(&build_package(commitments, message)?, &nonces, &self.key)?.serialize(),
        ))
    }
}

impl JointAccount {
    /// Combines and verifies the `parts` of the signers in `commitments`.
    pub fn combine_signature(
        &self,
        commitments: &Commitments,
        message: &[u8],
        parts: &BTreeMap<u16, Encoded>,
    ) -> Result<Signature, Error> {
        let decode_part = |(&index, part): (&u16, &Encoded)| {
            let part = round2::SignatureShare::deserialize(&part.0).map_err(blame_signer(index))?;
            Ok((to_identifier(index)?, part))
        };
        let decoded = parts.iter().map(decode_part).collect::<Result<_, Error>>()?;
        let signature =
            frost::aggregate(&build_package(commitments, message)?, &decoded, &self.keys);
        let signature = signature.map_err(|error| {
            let is_culprit = |index: &&u16| {
                to_identifier(**index).is_ok_and(|it| error.culprits().contains(&it))
            };
            match parts.keys().find(is_culprit) {
                Some(&index) => blame_signer(index)(error),
                None => error.into(),
            }
        })?;
        Ok(Signature(signature.serialize()?.try_into().expect("a signature has 64 bytes")))
    }
}

fn build_package(commitments: &Commitments, message: &[u8]) -> Result<SigningPackage, Error> {
    let decode_commitment = |(&index, commitment): (&u16, &Encoded)| {
        let commitment =
            round1::SigningCommitments::deserialize(&commitment.0).map_err(blame_signer(index))?;
        Ok((to_identifier(index)?, commitment))
    };
    let commitments = commitments.iter().map(decode_commitment).collect::<Result<_, Error>>()?;
    Ok(SigningPackage::new(commitments, message))
}
