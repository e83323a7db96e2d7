//! The calls for images and their base volumes.

use reqwest::Method;

use crate::*;

impl Client {
    pub async fn create_image(&self, request: &CreateImageRequest) -> Result<ImageInfo, ApiError> {
        self.send_json(Method::POST, "images", request).await
    }

    pub async fn list_images(&self) -> Result<Vec<ImageInfo>, ApiError> {
        self.list_pages("images").await
    }

    pub async fn get_image(&self, image: &str) -> Result<ImageInfo, ApiError> {
        self.send_empty(Method::GET, &format_image_path(image)?).await
    }

    /// The volumes that were created from it keep their data.
    pub async fn delete_image(&self, image: &str) -> Result<(), ApiError> {
        self.send_empty(Method::DELETE, &format_image_path(image)?).await
    }

    /// As [`Self::list_volumes`], followed by the internal volumes that hold bases.
    pub async fn list_all_volumes(&self) -> Result<Vec<VolumeInfo>, ApiError> {
        let mut volumes = self.list_volumes().await?;
        match self.list_pages("base-volumes").await {
            // Release 0.5.0 has neither the route nor a base.
            Err(ApiError { code: ErrorCode::NotFound, .. }) => {}
            result => volumes.extend(result?),
        }
        Ok(volumes)
    }
}

fn format_image_path(image: &str) -> Result<String, ApiError> {
    validate_full_name("image", image)?;
    Ok(format!("images/{image}"))
}
