//! The calls for projects, tokens and keys.

use reqwest::Method;

use crate::*;

impl Client {
    pub async fn create_project(
        &self,
        request: &CreateProjectRequest,
    ) -> Result<ProjectInfo, ApiError> {
        self.send_json(Method::POST, "projects", request).await
    }

    /// A project's token gets only its own.
    pub async fn list_projects(&self) -> Result<Vec<ProjectInfo>, ApiError> {
        self.list_pages("projects").await
    }

    pub async fn update_project(
        &self,
        project: &str,
        settings: &ProjectSettings,
    ) -> Result<ProjectInfo, ApiError> {
        validate_project_name(project)?;
        self.send_json(Method::PATCH, &format!("projects/{project}"), settings).await
    }

    pub async fn delete_project(&self, project: &str) -> Result<(), ApiError> {
        validate_project_name(project)?;
        self.send_empty(Method::DELETE, &format!("projects/{project}")).await
    }

    pub async fn rotate_keys(&self) -> Result<KeyRotation, ApiError> {
        self.send_empty(Method::POST, "keys/rotate").await
    }

    pub async fn create_token(&self, request: &CreateTokenRequest) -> Result<TokenInfo, ApiError> {
        self.send_json(Method::POST, "tokens", request).await
    }

    pub async fn list_tokens(&self) -> Result<Vec<TokenInfo>, ApiError> {
        self.list_pages("tokens").await
    }

    /// Returns once most nodes have stored the revocation, so that no restore of the metadata undoes it.
    pub async fn revoke_token(&self, token: &str) -> Result<(), ApiError> {
        validate_name("token", token)?;
        self.send_empty(Method::DELETE, &format!("tokens/{token}")).await
    }
}
